# Replay's turns grew without end

**Found by** a model-run test of the fixes for held WAL, which caused it. A job kept a transaction open on one connection and queried on a second. Other clients of the audit mirror waited 1, 4, 16 and 64 s.

**Cause.** The second connection waited for the turn, and the turn for the first. Each failed turn made the next four times as long.

**Fix.** If transactions end just after each of two turns, they were waiting for them, and turns begin again from the shortest. A fixed cap would starve replay under long audits,
and so would ignoring idle transactions. One such turn is not enough, since reports of just that length would then never be waited out.

**Cost.** Beside such a job, others still wait some seconds, and replay waits for a pause in it.

**Tests.** `TurnsTest.ATransactionThatWaitsForANewcomer...` and `test_turns_that_never_end.py`.
