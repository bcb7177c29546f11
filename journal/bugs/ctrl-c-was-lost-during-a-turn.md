# Ctrl-C was lost while a query waited for an audit mirror's turn

**Found by** a model-run test of clients.

**It showed** as a query that ran to its end after Ctrl-C, and as a busy session that `idle_session_timeout` ended.

**Cause.** A turn holds a command back in `recv()`. PostgreSQL then takes the session for idle: it discards a cancel request, and its idle timers run.

**Fix.** `preload/held_command.cc`. Once a command has arrived and is held, both idle limits are 0 until it is read, and PostgreSQL ignores their timers.
A cancel request from then on lets the command in at once, and is raised again after its analysis or, if it is prepared, at the executor's start.
One from before the command is discarded, as PostgreSQL would. The two hooks are installed only in a session that has had such a request.

**Cost.** One `poll()` each time that a read is held. A cancelled command opens a transaction for a moment during the turn. If its analysis needs a table
that replay has locked, the error comes when the lock goes, or at a second Ctrl-C.

**Not covered.** The request is forgotten when a read finds nothing, so that it cannot end a later query. A command too large for the socket's buffers may so still lose it.

**Tests.** `test_ctrl_c_ends_a_query_that_waits_for_an_audit_mirrors_turn`, which now also has prepared and chained queries and a request that finds its session idle, and
`test_a_session_that_waits_for_an_audit_mirrors_turn_is_not_idle`.
