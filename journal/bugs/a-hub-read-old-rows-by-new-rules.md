# A hub read old rows by new rules

**Found by** a model-run trial of [the fix that gave a statement one moment](one-statement-on-a-hub-saw-half-of-a-commit.md). No release had the bug.

**It showed** when a plant, between two scans, changed rows and also switched row security, added a policy, or replaced a function that another's text calls.
A sum was null, 15 or 1, though it was 10 before and after that commit.

**Cause.** The second scan read the snapshot's rows by the present rules. The look for redefinitions ignored row security, and `pg_depend` does not say what a function's text calls.

**Fix.** Any change to a table's row of `pg_class` counts if the table had row security or has it now. If a view or a policy calls a function, any replaced or dropped function counts, unless it is temporary.

**Cost.** Such a statement fails with 40001, also after a `GRANT` on such a table, or a change to an unrelated function.

**A new policy** changes no row that the snapshot shows, and no built-in function lists a table's present policies. So in a hub's transaction, the mirror's extension compares a table's rows of `pg_policy` in the snapshot with the present ones.
That costs two index scans for each table with row security. A mirror of 0.5.0 does not do it.

**Later.** The coarse look, for a plant that hides `pg_depend` or `pg_lock_status()`, saw no replaced function. It now counts any, by `pg_proc` or `pg_depend`, whichever it may read.

**Still open.** A plant that hides both shows no trace of a replaced function.

**Test.** `tests/e2e/hub/test_old_rows_by_new_rules.py`.
