# A report of the past was silently short

**Found by** a model-run test of an engineer's everyday work.

**How it showed.** A function summed the monthly tables that `information_schema` lists. One month had been dropped since, and the total was 3,000 for 4,500.

**Cause.** An object was closed by removing its grants, which also hides it.

**Fix.** A closed table, view or function keeps its grants, and the extension fails the statement that uses it. Inside an exception handler, that ends the session. Its statistics are deleted, since `pg_stats` would show samples to those who have the grant.

**Cost.** One lookup in a catalog's index for each relation and function of a statement, on servers of the past only. With 4,000 dropped tables, such a server opened in 5.4 s, where 0.5.0 took 1.1 s (one run). Sequences and large objects still lose their grants.

**What failed.** A harmless privilege in place of `SELECT` would have kept the table in `information_schema`, but `has_table_privilege` would still have hidden it.

**Test.** `test_a_report_that_lists_its_tables_fails_and_is_not_short` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`.
