# A frozen session on an audit mirror

**Found by** a model-run test of the fix for sessions that never end, in two ways, each after `SIGSTOP` of a reader's server process.

- Its role was given `NOLOGIN` on the plant. The standby restarted after 12 s, which ended another role's audit. `Watch` restarts when it fails while the gate holds replay, as in 0.3.0.
- Its database was dropped. Replay was still held after 38 s, and the warning named neither the reader nor the process.

**Cause.** A stopped process heeds neither `SIGTERM` nor replay's own signals.

**Fix.** Each order to end a session is followed by `SIGCONT`. While replay on an audit mirror waits for a reader, stopped sessions are resumed once a second.
The first alone did not cure the dropped database, whose session is ended by replay and not by the mirror.

**Left.** A process that a debugger holds cannot be resumed, and behaves as before.

**Tests.** `test_a_stopped_session_that_must_end_neither_ends_an_audit_nor_holds_up_replay`. `test_so_does_one_that_a_debugger_holds` keeps a live mirror's restart tested.
