# A power cut took a row that had been shown

**Found by** reading the design that took [the disk off the live path](../disk-off-the-live-path.md), and then shown by a model-run test of history.

**How it showed.** A mirror showed a commit. The power failed on both sides within the second, and the plant failed over to a standby that lacked it.
The mirror came back `live` without the row, and never halted.

**Cause.** The standby was given WAL before the spool was synced. Receivers do the same, so nothing was left to compare with the new history.

**Fix.** Nothing is read from a branch beyond what is synced, by the standby or by an archiver. The reader that reaches that point syncs, while frames go on
being fetched and checked, so one sync covers all that came during the last. Each sync also checks that the spool still holds what it covers.
A write of `pg_control` so has no spool to wait for, and a failing sync no longer stops replay in the middle of a record.

**Cost.** Each commit waits for one or two syncs of the mirror's disk, and a disk that stalls now stalls replay at once. On disks of 125 MiB/s at peak,
the earlier trial that synced on the live path had a p99 of 1,781 ms against 352. That one also stopped fetching during each sync. This one has not been measured on such disks.
On [a fast disk](../../docs/performance.md#lag-at-peak), with the other fixes of 0.4.0, p99 did not move, the median rose by 1.3 ms, and a lab of two mirrors took 4,300 IOPS for 1,840.

**Not built.** A durable bound, written ahead, would cost no lag. But it says only what *may* have been shown. If the power fails on both sides, the run's
last frames are gone everywhere, and a plant that recovered looks the same as one that was restored to that second. The mirror would have to halt after both, or after neither.

**Tests.** `test_a_row_that_was_shown_is_not_silently_lost_in_a_power_cut`, and `WhatWasReadOutlastsAPowerCutSoAForkInsideItIsRefused` and `WalThatCannotBeSyncedIsNotRead`
in `follower_test.cc`. The simulator again requires a branch to hold all that its standby was given, and now after a power cut too.
