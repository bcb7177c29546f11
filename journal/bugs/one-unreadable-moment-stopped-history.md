# One unreadable moment stopped history

**Found by** a model-run trial of history.

**How it showed.** No day was packed after maintenance at one midnight, or after a major upgrade.

**Cause.** Only two errors led to another moment, and nothing led past the last moment before a fork.

**Fix.** Any fault of the moment leads to a later one, once the vault's newest has proven that the machine and the settings are sound. An unreadable last moment disputes its day, unless its WAL shows no change to the table.

**Wrong guess.** At first any new file in that WAL counted as a change, since it might be a partition's. One new table elsewhere then disputed the day. Locks on the table and writes to `pg_inherits` tell it exactly.

**Test.** `test_what_cannot_be_read_stops_no_later_day` in `tests/e2e/lake/test_history_of_days.py`.
