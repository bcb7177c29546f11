# An unused session kept PgBouncer's old time zone

**Found by** a model-run test that recorded clients' requests. A session that logged in before the plant changed its zone, and first asked after that, counted 24 rows for the plant's 15.
A client that had logged in with the plant's old zone as its own lost it in the same change.

**Cause.** PgBouncer SETs what it told a client at login, where the server's value differs. It does not know whether the client chose that value. `RECONNECT` leaves clients alone.

**Fix.** When a setting that decides answers has changed, the refresher also ends the database's sessions. `server_fast_close` ends those with a server, and timeouts of 0.2 s, kept for one second, end the others.

**What failed.** `KILL` did the same in one command, but PgBouncer was then gone in one run of a test. Its notes on 1.26.2 name such a crash, while a client logs in.

**Cost.** Such a change ends every session of that database once its transaction is over, and other databases' sessions that have not been used yet. PgBouncer does not show which values a client chose.

**Left open then.** `RESET`, busy sessions and the seconds before the check were [fixed in the mirror](sessions-through-pgbouncer-lost-their-time-zone.md).

**Test.** `tests/e2e/settings/test_login_settings_through_pgbouncer.py`.
