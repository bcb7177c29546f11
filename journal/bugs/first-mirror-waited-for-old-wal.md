# A first mirror waited for all WAL since an old failover

**Found by** a model-run test of the fix for [a sender with an empty disk](empty-sender-skipped-wal-after-a-failover.md).

**How it showed.** pgdiode was installed 400 MB after a promotion. The first mirror opened after 105 s, not 4 s, and the slot was moved
back beyond its limit.

**Cause.** A new sender with a new slot went back to the last promotion, however long ago. It cannot know whether any mirror waits there.

**Fix.** It goes back only if the promotion is within 128 MiB of the slot. Older WAL goes [in a run of its own](../backfill.md).

**Test.** `test_a_first_mirror_does_not_wait_for_old_wal_of_a_plant_that_once_failed_over`.
