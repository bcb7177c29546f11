# What the check of newer catalogs misses (open)

**Found by** a model-run test of the check that holds a statement to the catalogs of its snapshot. No fix has been tried.

| It showed as | Cause | To try |
|---|---|---|
| 3 rows for 7, or 32 for 16, from a query that waited for a migration's lock, as on the plant | Its plan listed the children before the wait, and the check compares only the snapshot's catalogs with the newest | Compare the plan's children too |
| Another table's or column's values after a swap of names and `VACUUM FULL` of a catalog | The rebuild leaves no older row, and only a rebuild of `pg_inherits` is heeded | Fail if a change that the snapshot cannot see came before the rebuild. Failing at every rebuild would end audits |
| A needless 40001 for `FROM ONLY`, or beside an updated default partition | The check does not look at what the statement reads | Pass `inh` on, and follow a row's updates to their end |
| An error beside an unlogged default partition | The check opens its file | Skip that table |

**Test.** `test_catalogs_newer_than_the_snapshot.py`, for all but the last.
