# A plan missed the migration that it waited for

**Found by** a model-run test of the check that holds a statement to the catalogs of its snapshot. A plain query gave 3 for 7 beside an `ATTACH PARTITION` that took rows from the default, and 32 for 16 beside `NO INHERIT`.
It does so on the plant too.

**Cause.** The planner lists a table's children and then waits for their locks. Under `READ COMMITTED` the statement runs under a snapshot that is taken after that. The check compared that snapshot with the newest catalogs, which agreed.

**Fix.** `preload/stale_plans.cc` wraps the planner. If it planned a parent and the session heard of any change to catalogs meanwhile, `pg_inherits` is compared with what it was before, and the query is planned again.
`REPEATABLE READ`, `DECLARE`, `COPY` and `EXECUTE` run under the older snapshot, so they keep their plan. Stored plans are then reset, or PostgreSQL would keep a stale one for good if the changed parent is itself a partition.
A session also catches up on invalidations after each query, so a function's next statement has a partition that came meanwhile.

**Cost.** Each query is copied before it is planned. A session plans its prepared statements again if a change to a catalog is replayed as it finishes a plan of a parent.
The tenth stale plan in a row is used if it lacks only empty tables, and otherwise the statement fails with 40001. A `STABLE` function's query cannot be told from a volatile one's, so it is planned again too, and then fails with 40001
if the new partition has rows, as its stored plan always did.

**Tried, and wrong.** The first draft caught up on invalidations after every plan. PostgreSQL takes a plan for newer than all that it has heard, so that could have kept a stale one. It also took the parts of an index in
`pg_inherits` for tables, which a run of attachments showed.

**Left.** An `ATTACH` could still come between a finished plan and its snapshot. [A later fix](a-finished-plan-missed-an-attached-partition.md) covers that.

**Tests.** `test_a_query_that_waits_for_a_migration_has_each_row_once_or_fails`, and those on waiting, runs of attachments and later statements in `test_pg_newer_catalogs.py`.
