# One statement on a hub saw half of a commit

**Found by** a model-run test of the hub's answers. The manual had allowed it.

**It showed** while a plant committed a reading with its alarm 150 times a second: a fifth of the joins of the two tables found a row without its partner.

**Cause.** Each scan asked a mirror in a transaction of its own.

**Fix.** A statement's first scan of a historian begins a `REPEATABLE READ` transaction on the mirror, and its other scans run there. If that is lost, the statement fails with 40001,
also under `allow_partial`. A statement is all the queries that share one of the hub's snapshots, so `STABLE` functions belong to their caller, and each cursor has its own connection.

Four things that the obvious fix would have missed:

- In a transaction, a driver's portal stays open after its last row. So the mirror's transaction ends at that row, and not at `ExecutorEnd`.
- `REPEATABLE READ` has old rows but new definitions. A commit that moves rows and drops their partition would still show by half.
  `LOCK TABLE` before the snapshot would prevent that, but it needs a right to the whole table and refuses materialized views. So each scan looks afterwards for a deleted row of the catalog.
- PL/pgSQL works out `f() - g()` without starting a query. Such an expression is now given a `WHERE true`, which makes it one.
- A scan that lacks a time zone's offsets fails on the mirror and is repeated, which would lose the transaction. So later scans send the offsets of all years at once.

**Cost.** A query with one scan sends what it did before. Other scans take no further round trip, but run that look at the catalog.
Such a statement is now one long query to a live mirror, so replay can cancel it between scans, and a sibling can take over only its first scan.

These are medians of 21 runs, with one historian of 100 rows on a loaded machine:

| Statement | Before | After |
|---|---|---|
| The top 20 of one table | 0.8 ms | 0.6 ms |
| A difference of two counts | 0.7 ms | 2.8 ms |
| The same, with dates in Oslo's time in the second | 1.9 ms | 15 ms |
| A subquery that runs 100 times | 19 ms | 96 ms |

While a plant archived and dropped a partition several times a second, 5,218 statements were right, none was wrong, and 84 failed with 40001.

**What a model-run trial of the fix found.**

- The look at the catalog missed [columns](a-hub-read-old-rows-by-new-column-names.md) and [schemas](a-hub-saw-both-sides-of-a-swap-of-schemas.md).
- It took any new version of a row of `pg_class` for a new definition, so a `GRANT` or a concurrent refresh failed statements. It now compares the snapshot's names with the present ones.
- It read `pg_rewrite`, which a plant may hide. It now reads `pg_depend`, which also covers policies and the functions of views.
  If a plant hides that or its locks, the hub falls back on a coarse look, in which any change of any table counts.
- An ordinary error ended the mirror's transaction, so a function that caught a division by zero lost its session at the next call. Such scans now have a savepoint.
  So do scans with a time zone, which no longer send the offsets of all years.
- Rescans were so slow that replay cancelled short statements under plain updates. The look is now prepared once for each connection.
  After four scans of a table, the rest share one look before the query returns.

| Statement, at a load of about 100 | 0.5.0 | Now |
|---|---|---|
| A difference of two counts | 0.5 ms | 3.8 ms |
| A subquery that runs 100 times | 13 ms | 19 ms |
| The same, with dates in Oslo's time | 65 ms | 50 ms |

A check in the mirror's extension could be cheaper, but a hub must also work with mirrors of 0.5.0.

Replay also [cancelled statements between their scans](replay-cancelled-a-hubs-statement-between-scans.md).
And [the arguments of a `CALL`](a-calls-arguments-on-a-hub-saw-two-moments.md) saw two moments.

**Test.** `tests/e2e/hub/test_one_moment.py`.
