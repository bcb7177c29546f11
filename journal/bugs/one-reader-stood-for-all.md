# One reader stood for all

**Found by** a model-run test of clients. The mirror said `halted` to everybody when its oldest reader could not log in, or kept ending its own role's sessions. That reader's audit log also had statements that it never ran.
Another test saw a halt while one session was slow to end.

**Cause.** The probe logs in as the oldest reader of each kind, ran `SELECT 1`, and took any error for the server's.

**Fix.** A cancel or a termination is no verdict, and a session that is slow to end is only slow. When a reader has failed twice, others of its kind are tried, 20 at a time, and one that is answered stands in.
The query is only prepared, which takes the snapshot that a standby may refuse, and which neither `log_statement` nor an executor's hook sees.

A role of the mirror's own was weighed. It would need a change on the plant, and would not meet the readers' settings.

A login trigger that refuses local connections failed every probe, and no probe can come from a reader's address. So a refusal by a function
is only a warning if the database's functions ask how a client has connected. A trigger that writes, or that does not ask, still halts the mirror.

**Left.** The login itself is still the reader's.

**Tests.** `test_the_mirror_runs_no_statement_under_a_readers_name`, and five in `tests/e2e/bugs`.
