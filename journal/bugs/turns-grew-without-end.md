# Replay's turns grew without end

**Found by** a model-run test of the fixes for held WAL, which caused it. A job kept a transaction open on one connection and queried on a second. Other clients of the audit mirror waited 1, 4, 16 and 64 s.

**Cause.** The second connection waited for the turn, and the turn for the first. Each failed turn made the next four times as long.

**Fix.** A turn is at most 250 ms plus three times as long as the last one's stragglers went on after it, so it is bounded by the readers' own work. And a session that outlasted a turn
begins nothing before the next, which then finds no transaction open. A fixed cap would starve replay under long audits, and so would ignoring idle transactions.

**What failed.** The first fix began again from the shortest turn if transactions ended just after each of two. A second model-run test made the query `pg_sleep(1)`, and others waited 64 s as before.
Without those 250 ms, reports of 300 ms starved replay in a unit test.

**Cost.** A straggler's next transaction waits, for a second the first time. Beside a job that connects anew for each round with no pause, others can wait three times its length.

**Tests.** `TurnsTest.ATransactionThatWaitsForANewcomer...`, `TurnsTest.NorIfTheNewcomerIsSlow` and `test_turns_that_never_end.py`.
