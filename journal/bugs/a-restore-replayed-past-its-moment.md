# A restore replayed past its moment

**Found by** model-run tests of restores, of public bug reports and of a recorded cluster. The moment before `DROP DATABASE` lacked that database. A drill failed a sound vault if a rollback followed its moment.

**Cause.** Replay went up to the first later commit, and `DROP DATABASE` acts before its own. The drill asked for `pg_last_xact_replay_timestamp()`, which aborts set too.

**Fix.** A time stops at the end of the last commit, abort or `PREPARE TRANSACTION` by then. Commits alone would bring back a prepared transaction that had been rolled back. Positions mean what they did, and settings are chosen as before.
The drill reads the last commit's time from the WAL.

**Cost.** The search reads back to the last commit. A snapshot serves a time only once a transaction has ended after it, so a restore of an idle plant may use the one before.

Replay must still reach the end of the oldest snapshot. If that lies inside a `DROP DATABASE`, the times just before it lack the database.

**Tests.** `test_end_of_a_moment.py`, `vault_test.cc`.
