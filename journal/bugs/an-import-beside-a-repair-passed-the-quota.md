# An import beside a large repair took a receiver over its quota

**Found by** simulator seed 46026907: 2 kB over a quota of 1.5 MB.

**Cause.** An import's first frame is always admitted, and the eviction that follows counted scratch files only up to half of the target. They can take three quarters.

**Fix.** Each round of upkeep ends with the check that every writer makes against the ceiling, which counts them all. Under the ceiling it does nothing.

**Test.** `PinnedScenarioTest.AnImportBesideALargeRepairStaysWithinTheQuota`.
