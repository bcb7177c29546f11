# A sender that is frozen in a login holds up `DROP DATABASE`

**Open.** **Found by** `test_no_command_waits_for_a_copy`, which failed once. Forcing the freeze into a login repeats it, on 0.3.0 too. An idle sender is in one for about 0.6% of the time.

**Cause.** A server process that waits for a password heeds no barrier until `authentication_timeout`, which a client cannot set.

**Weighed, and not built.** `InitPostgres` joins the barriers before it authenticates, and takes the client's settings only afterwards. Until then the process has no role, so no other session of the sender's may end it.
The watchdog freezes with its machine. So nothing that the sender controls can end such a login. Logging in less often would only make it rarer.

**Why no client can avoid it**, if its machine stands still or its cable is cut. From the source of PostgreSQL 15, with the same order in 18's `postinit.c`:

1. `InitPostgres` calls `ProcSignalInit`, then `PerformAuthentication`, then `process_startup_options`. So the barrier counts the process, and no timeout of the client's is yet in force.
2. While it waits for a password, `ProcessClientReadInterrupt` heeds only `ProcDiePending`, since `DoingCommandRead` is false.
3. So the wait ends only with a packet from the client, a signal on the plant, or the plant's own timeouts. A silent machine sends no packet.
4. The answer cannot be sent ahead, since SCRAM and MD5 both depend on a random value from the server.

A login without that exchange has no such wait, but the plant's `pg_hba.conf` chooses it. If only the sender's process is frozen, a watchdog for each login could end it. That is not built.

**Test.** That test now freezes outside a login. `test_no_command_waits_for_a_sender_frozen_in_a_login` has the rest, and is expected to fail.
At first it polled for a login, which took up to 311 s, and on 14, where nothing waits, it passed. A relay now holds the request for the password until the sender is frozen. Without the freeze it passes.
