# A hub looked for overloads in each scan

**Found by** a model-run test of the hub's latest fixes.

**How it showed.** Short lookups took 3 to 5 times as long as in 0.5.0.

**Cause.** Each scan had the mirror plan a large query of its catalogs, also for each call of a function.

**Fix.** A look in an index comes first, and the large query runs only if that finds a candidate. A statement does not repeat a check that it has passed.

**Cost.** A statement still makes the quick look. If the plant hides `pg_proc` or `pg_operator`, it can still need the large query.

**What failed.** Keeping the result until the mirror's position changes was rejected, since a busy plant's always does.

**Test.** `tests/e2e/hub/test_custom_settings.py`.
