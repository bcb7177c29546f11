# Abandoned logins used up the plant's WAL senders

**Found by** a model-run test of the plant's own commands.

**How it showed.** While one database was locked, the plant's backup and standby were refused after three minutes.

**Cause.** A login that waits for a lock does not notice that its client has gone, and no setting of the session bounds that wait. The
sender gave each up after 10 s, tried again as a WAL sender, and went on so.

**Fix.** It enters no database that `pg_locks` shows to be locked, and borrows a WAL sender only after a prompt refusal. A login that
times out all the same is seen through in the background, and at most three more follow it in the first hour.

**Tests.** `test_logins_to_a_locked_database_do_not_use_up_the_wal_senders`, `plant_session_test.cc` and `waiting_logins_test.cc`.
