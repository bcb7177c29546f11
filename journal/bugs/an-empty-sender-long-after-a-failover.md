# A sender that loses its disk around a failover, and returns late, leaves a gap

**Found by** reading the [fix for a first mirror](first-mirror-waited-for-old-wal.md), which goes back to a promotion only within a bound, then 128 MiB.

**Cause.** With no ledger and no slot, such a sender looks just like a first installation, whose mirrors must not wait for old WAL.

**So far.** A spare that has kept its disk now [takes the work and fills the gap](a-stale-sender-won-and-skipped-wal.md).
A lone sender now goes back by what its share of the link carries in 30 s, if that is more: 3 GB at 800 Mbit/s. That is the wait which 128 MiB cost a first mirror on a slow link.
The cost is that a first mirror on a fast link can now wait as long, if the plant has failed over and kept that WAL.

**Beyond that** the gap remained, until [the old WAL got a run of its own](../backfill.md). That also took the bound back to 128 MiB.

**Test.** `test_a_sender_with_an_empty_disk_ships_the_200_mb_since_a_failover`.
