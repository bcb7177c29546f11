# PgBouncer kept the plant's old time zone

**Found by** a model-run test of clients.

**It showed** as 1,369 rows where the plant counted 658, from a mirror that said `live`, for as long as PgBouncer ran.

**Cause.** PgBouncer 1.18 keeps what a pool's first server reported (`orig_vars`), and SETs it on every later one. No setting stops that.
Only `RECONNECT`, or a reload, makes a pool forget.

**Fix.** `examples/pgbouncer-refresh.py` logs in through PgBouncer once a second, and sends `RECONNECT` if it was given values that
are not the mirror's own. It keeps no state, so it does not matter which mirror changes first. It costs one more service, and for each
database a login and four lines of log a second. An unconditional `RECONNECT` would be simpler, but it aborts the login in progress.

**Left open then,** and [since ended](an-unused-session-kept-pgbouncers-old-time-zone.md). A session that begins between the mirror's change and the next check, a second or two, keeps the old values while it lasts.
`connect_query` cannot help, since it runs before PgBouncer's SET. Nor can the mirror. Take a client that names no zone, and one that asks for the old
one as it connects, as JDBC does. For both, PgBouncer logs in alike and sends the same `SET TimeZone`, and the two need different answers.
A mirror that did not report `TimeZone` would get no SET, and so would ignore the second client's wish. Closing this needs a change to PgBouncer.
A client that names its zone and `DateStyle` is not affected.

**Tried since,** with PgBouncer 1.18. Its newest source fills a client's settings from `orig_vars` in the same way.

| Attempt | Result |
|---|---|
| `RECONNECT` at each login, from `pam_exec`, which is the only hook before a client is told its settings | The first session after a change had the new zone. But each one aborts the login of the client before. 60 logins by 4 clients took 41 s for 1.3, and of 80 by 40 clients all failed, where none had. Once PAM's queue is full, PgBouncer's main loop waits for the hook, and the hook for it |
| The same, only if the pool's values are old | Not built. To learn them the hook must log in, and PAM's only thread is the one that runs the hook |
| The mirror reports a marked value, such as `aSIA/tOKYO`, and so can tell an inherited SET from a client's wish | Clients are told the mark as they log in. Told that value through PgBouncer, psycopg took the session's zone for UTC. That would wrong every session to spare a few, so the mirror's half was not built. `standard_conforming_strings` has no second spelling that libpq reads |

**Tests.** `tests/e2e/test_serving.py`, `tests/e2e/operating/test_told_state.py`.
