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

**Still open.** Two functions among the arguments of one `CALL` or `EXECUTE` count as two statements.

**Test.** `tests/e2e/hub/test_one_moment.py`.
