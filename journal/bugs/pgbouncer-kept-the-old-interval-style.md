# PgBouncer kept the old IntervalStyle

**Found by** a model-run test of clients. After the plant changed `IntervalStyle`, psycopg read a wrong interval through PgBouncer, with no error.

**Cause.** [The refresher](pgbouncer-kept-the-old-time-zone.md) looked at the four settings that PgBouncer SETs. PgBouncer also tells each client all else that its first server reported, and drivers parse by that.

**Fix.** The refresher compares every setting that its login reports with `RESET ALL; SHOW ALL`. psql cannot show that report, so the script is now Python and speaks the protocol.
Remembering the last values in the shell script was weighed: it fails when the pool relearns from a mirror that has yet to change.

**Cost.** PgBouncer's machine needs `python3`. The second or two before the next check stays open, for the reason given there.

**Test.** `tests/e2e/settings/test_intervals_through_pgbouncer.py`.
