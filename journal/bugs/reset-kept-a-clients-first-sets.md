# RESET kept a client's first SETs

**Found by** a model-run trial of [an earlier fix](sessions-through-pgbouncer-lost-their-time-zone.md). No release had it.

**How it showed.** Through PgBouncer, a client's first message was `SET TimeZone='Asia/Dubai';SET DateStyle='ISO';`. After `RESET ALL`, a day had 20 rows for the plant's 24.

**Cause.** The mirror took any two SETs in that place and spelling for the settings of the login.

**Fix.** It does so only if one sets `application_name`. Otherwise a `RESET` that changes such a value ends the session.

**Cost.** That also ends a session that logged in with several settings and no `application_name`.

**What failed.** Nothing tells the two apart, since PgBouncer sends the same bytes. Ending every such session would refuse `DISCARD ALL` to all who log in with their own zone.

**Left.** It still shows if a login has no `application_name`, and the first message sets both that and the zone, spelled exactly as by PgBouncer.

**Test.** `tests/e2e/settings/test_login_settings_through_pgbouncer.py`.
