# Keeping old rows failed every forced DROP DATABASE

**Found by** a model-run test of clients. With `primary.keep_old_rows_s`, 30 of an owner's 30 tries failed.

**Cause.** The sender slept in each database, and left only when it saw a lock there. `WITH (FORCE)` fails at once if it meets a session that its role may not end.

**Fix.** One physical WAL sender, which is in no database, takes the sleepers' place. It starts a stream with no slot, sends a standby's feedback, and ends the stream.
PostgreSQL keeps that `xmin`, for all databases, until the session ends, and `idle_session_timeout` ends it if the sender freezes. The limit of five databases is gone.

**Cost.** With that option, one of `max_wal_senders` and not up to ten of `max_connections`. It never keeps the last, and warns instead.

**Tests.** `test_forced_drop_beside_kept_rows.py`.
