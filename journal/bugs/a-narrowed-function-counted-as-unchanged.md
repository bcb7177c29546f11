# A narrowed function counted as unchanged in the past

**Found by** a model-run test of readers' rights.

**How it showed.** A policy's function got a lower default, or became `STRICT`. The past showed the rows that this hid.

**Cause.** The digest of a function left those columns out.

**Fix.** No view or policy that calls a plant's function is proven safe, changed or not, so functions need no digest. See [the rule](the-past-showed-rows-that-were-hidden-since.md).

**Cost.** Such a policy needs `--allow`.

**Test.** `test_the_past_shows_nothing_that_the_plant_has_since_hidden` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`: `default`.
