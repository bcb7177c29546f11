# A checkpoint destroyed the slot that the sender had moved back

**Found by** a model-run storm of faults, with `scripts/chaos` seeds 7107 and 7108. No release had it.

**It showed** as a gap on every mirror when a backup was taken of a primary that had just been promoted.

**Cause.** The [fix for a sender with an empty disk](empty-sender-skipped-wal-after-a-failover.md) moved a new slot behind the redo point.
In PostgreSQL 14 and 15, `CreateCheckPoint` notes the slots' least position as it begins, and at its end invalidates any slot behind what it keeps.
A promotion always has a checkpoint under way. PostgreSQL 18 looks at the slots only at the end.

**Fix.** The slot goes back only on 18. An ordinary role cannot tell whether a checkpoint is under way, so on earlier versions there is no safe moment.

**Cost.** Before 18, WAL from before a new slot is kept only by `wal_keep_size`, as in 0.3.0. The simulator's plant behaves as 18 does.

**Tests.** `test_slot_after_a_failover.py`, and `OnlyANewSlotGoesBackToWalThatIsReadAndOnlyWhereNoCheckpointCanDestroyIt`.
