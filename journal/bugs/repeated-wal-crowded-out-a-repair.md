# Repeated WAL crowded out a repair

**Found by** simulator seed 310037621.

**How it showed.** A mirror said `repairing` for ever, though the sender had its WAL.

**Cause.** A sender in a crash loop had shipped the same WAL in 19 runs. All of it lay beyond the mirror, so the full receiver took all for needed. To make room for
those, it dropped the segment that was being repaired for the mirror, at each visit.

**Fix.** WAL that another run of the same history holds too goes first, unless the plant is writing that run or a mirror is fetching it. It leaves no floor, so it can come again.

**Cost.** A full receiver compares its older runs in pairs. It still collects the repeats, and drops them again.

**What failed.** We had blamed the clone in that seed, and the floor at the mirror's position. The floor was right.

**Test.** `RetentionTest.WalThatTwoRunsHoldGoesBeforeWhatAMirrorNeedsAndLeavesNoFloor`, and the seed in `pinned_test.cc`.
