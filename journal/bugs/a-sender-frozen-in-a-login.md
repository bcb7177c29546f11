# A sender that is frozen in a login holds up `DROP DATABASE`

**Open.** **Found by** `test_no_command_waits_for_a_copy`, which failed once. Forcing the freeze into a login repeats it, on 0.3.0 too. An idle sender is in one for about 0.6% of the time.

**Cause.** A server process that waits for a password heeds no barrier until `authentication_timeout`, which a client cannot set.

**Weighed, and not built.** `InitPostgres` joins the barriers before it authenticates, and takes the client's settings only afterwards. Until then the process has no role, so no other session of the sender's may end it.
The watchdog freezes with its machine. So nothing that the sender controls can end such a login. Logging in less often would only make it rarer.

**Test.** That test now freezes outside a login. `test_no_command_waits_for_a_sender_frozen_in_a_login` has the rest, and is expected to fail.
At first it polled for a login, which took up to 311 s, and on 14, where nothing waits, it passed. A relay now holds the request for the password until the sender is frozen. Without the freeze it passes.
