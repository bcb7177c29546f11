# RESET kept a client's first SETs

**Found by** a model-run trial of [an earlier fix](sessions-through-pgbouncer-lost-their-time-zone.md). No release had it.

**How it showed.** Through PgBouncer, a client's first message was `SET TimeZone='Asia/Dubai';SET DateStyle='ISO';`. After `RESET ALL`, a day had 20 rows for the plant's 24.

**Cause.** The mirror took any two SETs in that place and spelling for the settings of the login.

**Fix.** It does so only if one sets `application_name`. Otherwise a `RESET` that changes such a value ends the session.

That also ended sound sessions with no `application_name`. So each server now reports a name of its own to PgBouncer, which gives such logins the name of the pool's first server.
It must then SET that on every later server, so the first message is always its own. The mirror empties the name again.

**Cost.** Such a session takes one more round trip at most, and is told a name that begins with `pgdiode-pool-` as it logs in.

**What failed.** The text alone does not tell the two apart, since PgBouncer sends the same bytes. Ending every such session would refuse `DISCARD ALL` to all who log in with their own zone.

**Left.** It still shows on a pool's first server, if the login has no `application_name` and the first message sets both that and the zone, spelled exactly as by PgBouncer.

**Test.** `tests/e2e/settings/test_login_settings_through_pgbouncer.py`.
