# A sender with an empty disk skipped WAL after a failover

**Found by** a model-run test of failovers.

**How it showed.** A quiet plant failed over, and later the sender lost its disk. It began with the segment after the slot's, and every
mirror halted on a gap.

**Cause.** The slot's first segment only feeds the digest, so the slot must trail by one. A new slot begins at the last checkpoint, and
was never moved back.

**Fix.** A slot that no sender has placed goes back to where reading begins, once the server has shown that it has that WAL. That also
keeps a backlog that only `wal_keep_size` held. It is safe [only on PostgreSQL 18](a-checkpoint-destroyed-the-slot-that-went-back.md). A new sender on a promoted standby first tries from where the promotion was.
So a first start soon after a failover ships WAL that no mirror needs, [within a bound](first-mirror-waited-for-old-wal.md).

**Tests.** `tests/e2e/histories/test_plant_timelines.py`, `OnlyANewSlotGoesBackToWalThatIsReadAndOnlyWhereNoCheckpointCanDestroyIt` in `primary_test.cc`, and
`ANewSenderOnAPromotedStandbyShipsFromWhereTheOldLogEnded` in `sender_test.cc`.
