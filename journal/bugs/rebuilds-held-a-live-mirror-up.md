# Rebuilds held a live mirror up, and cancelled readers who had nothing to lose

**Found by** a model-run test of the [guard against rebuilds](old-snapshots-read-rebuilt-tables.md), which caused it.

**It showed** as over 15 s of lag after one `VACUUM FULL` or `REINDEX SCHEMA` of 300 empty tables. With a `TRUNCATE` ten times a second, 96% of 150 ms queries
on another table failed, and not with 40001. `ALTER SEQUENCE` ended every report. An audit mirror cancelled a query that only waited for a migration's lock.

**Cause.** The guard dealt with one commit at a time, and readers began anew between any two. Once its budget for waiting was spent, it cancelled them at once, with `SIGINT` and then `SIGTERM`.

**Fix.** When waits come within a second of each other, replay takes turns, as on an audit mirror. New transactions wait, and the open ones get 200 ms for the whole turn.
The library in the standby ends them through PostgreSQL's own handler of conflicts. It spares a `READ COMMITTED` statement that waits for a lock and has yet to take its snapshot.
A sequence's file is no rebuild.

**Cost.** In such a storm, a new transaction on a live mirror waits for up to a second. [Part of it is open](rebuilds-still-cost-lag-and-readers.md).

**Tests.** `test_cost_of_rebuilds.py`, `RebuildGuardTest` and `RebuildsTest`.
