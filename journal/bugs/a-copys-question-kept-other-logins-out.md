# A base copy's question kept all other logins out, and copies broke off

**Found by** a model-run trial with 200 plants on separate machines.

**How it showed.** About 50 of 200 first copies broke off with "an earlier login is still unanswered" or "timeout expired", even with cheap passwords. With the usual ones, the plant also ended copies that were not read for 4 s.

**Cause.** The thread that reads a copy logs in to ask whether a command waits. It must not stop for long, so that login had a timeout of 2 s. A login that has timed out is taken to wait for a lock, and keeps all others
to that database out. And the 2 s counted for each step, not for the whole question, and not at all in the line for logins.

**Fix.** The question runs on another thread with the usual timeout. The reader waits 2 s for all of it, and its next call waits for the same question.

**Test.** `BaseBackupTest.AQuestionThatTheServerIsSlowToAdmitKeepsNoOtherLoginOut`.
