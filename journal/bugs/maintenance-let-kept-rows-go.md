# Maintenance let kept rows go

**Found by** a model-run test of an engineer's everyday work.

**How it showed.** With `keep_old_rows_s = 60`, one `ANALYZE` of 365 partitions made a report of 2.5 s fail with a conflict.

**Cause.** The horizon was the xmin of an idle WAL sender. An idle process that falls behind on invalidations catches up in a transaction of its own, whose end clears its xmin.

**Fix.** The horizon is kept in a temporary slot that reserves no WAL. It still ends with its session, which times out if the sender freezes.

**Cost.** One more of `max_replication_slots`. The sender never takes the last one, and warns instead. The tests that read the horizon now read it from the slot.

**What failed.** A stream that stays open was ruled out by reading `WalSndDone`: it holds up a shutdown unless all WAL is read a second time.

**Test.** `tests/e2e/plant/test_kept_rows_outlast_maintenance.py`.
