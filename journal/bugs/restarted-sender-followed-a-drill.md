# A restarted sender followed a drill

**Found by** a model-run trial of how the sender tells which server is the plant.

**How it showed.** A standby had been promoted for a drill. The sender restarted while the plant answered no login, and turned to the drill. Mirrors halted at a fork.

**Cause.** The sender remembered only in memory that two servers had taken writes.

**Fix.** At its first choice, a sender does not take a server whose timelines leave the shipped WAL while another listed host is silent. A refused connection, an answer, or `resend --copy` ends the wait.

**Cost.** If a failover loses shipped WAL, the old machine answers nothing and the sender restarts too, an operator must run `resend --copy`. The status asks for it, and mirrors are `stale` until then.

**Test.** `tests/e2e/histories/test_restart_in_a_drill.py`.
