# Text from a function had no collation

**Found by** a model-run trial of the hub.

**How it showed.** The rows of a plant's function were ordered by the hub's default collation, whatever their columns had. Where the plants' locales differed, a function's text was ordered without the error that a table's gives.
A condition on `length()` of a row of `pgdiode.each()` counted bytes on a plant in `SQL_ASCII`.

**Cause.** The survey recorded no collation for a result, and only tables' columns were traced as sources of text. The part for `each()` had an empty list of encodings, which permitted everything.

**Fix.** A result's columns get their collation and their faults from `choose_collation()`, as a table's do. `RETURNS TABLE` can name no collation, so such a stub returns a composite type. A call of a stub is a source of text itself. An empty list of encodings permits nothing.

**Limit.** A plain call whose result is a domain with a collation of its own cannot have it on the hub, so ordering that text needs `COLLATE`.

**Wrong step.** Our first version made no stub at all for a function that returns rows. The trial's scripts passed, since they accept any refusal. The project's own tests did not.

**Test.** `tests/e2e/hub/test_text_rules.py`.
