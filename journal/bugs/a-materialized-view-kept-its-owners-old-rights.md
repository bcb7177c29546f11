# A materialized view kept its owner's old rights

**Found by** a model-run test of readers' rights.

**How it showed.** Its owner lost the right to some rows, and the plant refreshed it. The past still showed them.

**Cause.** Only objects that read tables twice were checked.

**Fix.** A materialized view is open only to those who may read all of its tables in full, and only if its functions can have read no others. See [the rule](the-past-showed-rows-that-were-hidden-since.md).

**Cost.** Other readers need `--allow`.

**Test.** `test_the_past_shows_nothing_that_the_plant_has_since_hidden` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`: `stored`.
