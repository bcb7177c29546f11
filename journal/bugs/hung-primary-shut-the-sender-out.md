# A primary that hung kept the sender from its successor

**Found by** a model-run test of the fix for [abandoned logins](abandoned-logins-used-up-wal-senders.md).

**How it showed.** The primary hung, and its name was given to the promoted standby. For minutes the sender said "an earlier login is
still unanswered". Of a name with two addresses, it never tried the second while the first hung.

**Cause.** Waiting logins were counted by the host's name, and none was ever given up, so libpq never moved on.

**Fix.** The sender looks the name up and tries each address as a host, and counts logins by address. It gives up one whose request
for TLS is unanswered, since that cannot be waiting for a lock.

**What would not do.** Counting only logins that have authenticated: the server holds that answer back until it has the lock.

**Left.** With `sslmode=disable` or a Unix socket, a server that hangs looks like a lock. If a proxy then leads the same address to the
successor and keeps the old connections, the sender still waits. No test shows that.

**Tests.** `test_primary_by_name.py`, and `AServerThatHangsIsTriedAgainAndAgain` in `plant_session_test.cc`.
