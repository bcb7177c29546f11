# An older report had newer functions, labels and policies

**Found by** a model-run test of the check of newer catalogs. One commit replaced a function and updated the rows, and an older report gave 80 for 8. A renamed label or an altered policy gave null. The plant does the same.

**Cause.** PostgreSQL takes every definition from the newest catalogs.

**Fix.** `preload/newer_definitions.cc` compares them with the snapshot's, and the statement fails with 40001 if they differ. Functions are checked in `needs_fmgr_hook`, which PostgreSQL calls as it looks one up or inlines it.
Policies, and the enums and composite types of columns, are checked for each relation that is named. The comparison is of content, so a deployment in the same words, a `GRANT`, a new label or another role's policy fails nothing.

**Cost.** Only a transaction that is older than a commit to a catalog pays: a few more look-ups for each relation, and one for each function. A renamed label fails a statement that does not read that column.
In 20 s of `ATTACH`, `ANALYZE`, `GRANT`, new labels, redeployed functions and autovacuum, these checks failed none of about 11,000 queries and 35 dumps on each of versions 14, 15 and 18.

**Aggregates, operators and casts.** `object_access_hook` names each function and aggregate that a plan executes, built in or not. An aggregate is compared like a function, with its row in `pg_aggregate`.
PostgreSQL calls no hook as it resolves an operator or a cast, so a replaced one counts as used whenever its new function is. That can fail a statement that calls the function otherwise. It costs two more look-ups for each snapshot that may be old.

A dropped cast and text search configurations are fixed in [names-that-a-migration-leaves-to-others.md](names-that-a-migration-leaves-to-others.md).

**Open.** By reading, nothing checks an operator that the planner replaces by its negator or uses only to sort, or an enum that no column of the statement's tables has.

**Tests.** `test_a_report_has_the_definitions_of_its_snapshot_or_fails`, `test_a_report_has_the_operators_and_aggregates_of_its_snapshot_or_fails` and `test_pg_newer_definitions.py`.
