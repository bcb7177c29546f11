# Restores failed after a lowered limit

**Found by** a model-run test of restores.

**It showed** as "maximum number of prepared transactions reached" from `--out` and `--for-plant`, once the plant had set that limit to 0.

**Cause.** Recovery ran with the plant's last limits.

**Fix.** It gets room for the backup's prepared transactions, plus the most that the WAL has open at once. The highest limit that the WAL names would not do, since a snapshot's `pg_control` can be newer than its first record.
It also gets room for 1,024 replication origins, as a mirror does, since the WAL never names that limit.

**Cost.** None.

**Tests.** `tests/e2e/past/test_settings_of_written_restores.py`. The origins have none.
