# A mirror waited for an earlier backfill

**Found by** simulator seed 540017328. No release had it.

**How it showed.** After a second failover, a mirror could not prove the backfilled WAL, and said `repairing` where it should have halted.

**Cause.** Beacons promised that WAL in every run of a backfill, also in those of the first failover. The promise lasts until the plant's next commit, and none came.

**Fix.** A run that ends before the present backfill begins promises nothing.

**Cost.** None.

**Test.** The seed in `pinned_test.cc`.
