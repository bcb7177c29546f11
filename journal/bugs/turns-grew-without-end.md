# Replay's turns grew without end

**Found by** a model-run test of the fixes for held WAL, which caused it. A job kept a transaction open on one connection and queried on a second. Other clients of the audit mirror waited 1, 4, 16 and 64 s.

**Cause.** The second connection waited for the turn, and the turn for the first. Each failed turn made the next four times as long.

**Fix.** If transactions end just after each of two turns, they were waiting for them, and turns begin again from the shortest. A fixed cap would starve replay under long audits,
and so would ignoring idle transactions. One such turn is not enough, since reports of just that length would then never be waited out.

**Open.** That cures only a job whose second query is quick. A second model-run test made it `pg_sleep(1)`, and others waited 1, 4, 16 and 64 s as before. No test shows that yet.
Replay also waits for a pause in any such job.

**Tests.** `TurnsTest.ATransactionThatWaitsForANewcomer...` and `test_turns_that_never_end.py`.
