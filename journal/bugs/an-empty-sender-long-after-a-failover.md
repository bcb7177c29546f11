# A sender that loses its disk around a failover, and returns late, leaves a gap

**Found by** reading the [fix for a first mirror](first-mirror-waited-for-old-wal.md), which goes back to a promotion only within 128 MiB.

**Cause.** With no ledger and no slot, such a sender looks just like a first installation, whose mirrors must not wait for old WAL.

**So far.** A spare that has kept its disk now [takes the work and fills the gap](a-stale-sender-won-and-skipped-wal.md). For a lone sender no fix was built.
Heartbeats in the WAL before the promotion would show that a sender had been there. But an application can write the same empty commit, a busy plant
has none in the last two segments, and before PostgreSQL 18 [no slot can hold that WAL](a-checkpoint-destroyed-the-slot-that-went-back.md) while it is sent.

**Test.** `test_a_sender_with_an_empty_disk_ships_the_200_mb_since_a_failover`.

Open.
