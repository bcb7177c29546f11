# Sessions through PgBouncer lost their time zone

**Found by** a model-run trial of [the refresher](an-unused-session-kept-pgbouncers-old-time-zone.md).

**How it showed.** A day had 15 rows for the plant's 24, or the reverse. A session that logged in with the plant's zone took on the plant's new one. `RESET` lost the zone of the login. A session that began just after a change had the old zone.

**Cause.** PgBouncer turns a login's settings into a SET, and only where the server's differ. It does the same with values that it remembers. The refresher came up to 2 s late, and missed busy sessions.

**Fix.** PgBouncer's `connect_query` marks its sessions, and the mirror judges them in `pgext/pooled_sessions.cc`.
- PgBouncer's SETs, known by their place and spelling, become the login's values.
- Before each statement, a session ends if a reload or a `RESET` has changed a value that it may have logged in with.
- A session ends if PgBouncer gives it a value that was the default until 10 s ago or less.

**Cost.** For those 10 s, a client that asks for the old value is refused too. If PgBouncer has only one setting to SET, that looks like the client's own first statement, so a `RESET` of it ends the session. That is [now so only](reset-kept-a-clients-first-sets.md) in a pool's first session, with no `application_name`.

**What failed.** Earlier attempts tried to tell a chosen value from an inherited one. Both give the mirror the same bytes, but it can refuse both.

**Left.** A mirror that has had no session from PgBouncer since it started does not know the old value. A session that begins there just after a change has that value until the refresher ends it, if its login has an `application_name`.
For other logins PgBouncer passes on the first server's name. That has a digest of its defaults, so the mirror refuses the session.

**Test.** `test_login_settings_through_pgbouncer.py` and `test_busy_session_through_pgbouncer.py` in `tests/e2e/settings`.
