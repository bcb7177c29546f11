# An older report had newer functions, labels and policies

**Found by** a model-run test of the check of newer catalogs. One commit replaced a function and updated the rows, and an older report gave 80 for 8. A renamed label or an altered policy gave null. The plant does the same.

**Cause.** PostgreSQL takes every definition from the newest catalogs.

**Fix.** `preload/newer_definitions.cc` compares them with the snapshot's, and the statement fails with 40001 if they differ. Functions are checked in `needs_fmgr_hook`, which PostgreSQL calls as it looks one up or inlines it.
Policies, and the enums and composite types of columns, are checked for each relation that is named. The comparison is of content, so a deployment in the same words, a `GRANT`, a new label or another role's policy fails nothing.

**Cost.** Only a transaction that is older than a commit to a catalog pays: a few more look-ups for each relation, and one for each function. A renamed label fails a statement that does not read that column.
In 20 s of `ATTACH`, `ANALYZE`, `GRANT`, new labels, redeployed functions and autovacuum, these checks failed none of about 11,000 queries and 35 dumps on each of versions 14, 15 and 18.

**Open.** Operators, casts and text search configurations still count as they are now, and so does an enum that no column of the statement's tables has. PostgreSQL calls no hook as it resolves an operator or a cast, and a plan keeps
only the function, so a check would have to walk each version's query trees. That was not tried. A function or a label that changes while one statement is already using it can also change for that statement's later rows.
`test_a_report_has_the_operators_and_aggregates_of_its_snapshot_or_fails` shows the first.

**Tests.** `test_a_report_has_the_definitions_of_its_snapshot_or_fails` and `test_pg_newer_definitions.py`.
