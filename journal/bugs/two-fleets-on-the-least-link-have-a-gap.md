# Two fleets on the least link have a gap

**Found by** the simulator, with `--fleets --seeds 3003` and `3108`. Both lose WAL, and both are **open**.

**Seed 3003** has a cut of 8 s and a restart of the sender. All taps share one blend, so each blend waits for a later one.
The receiver has the sender's quota, and evicts WAL at an age of about 23 s to make room for those blends. They have that WAL as a part, so it drops them as spoiled.
The tap at 25.6 s is at the edge of the blends' reach, and skips the hole. The tap at 17 s has paid the debt, so the sender evicts the WAL.
With a larger receiver, the sender's blends are the same, and the mirror heals in 14.5 s. A fix must keep the parts that waiting blends need.

**Seed 3108** has a cut of 5 s and a flood of nearly two spools. The first round needs 64 s for little over 1 MB in the spool, and then hardly gains on the log.
One segment of it is missing at the receiver after its only visit. Whether the fibre lost it or the receiver dropped it is not known.
After 104 s that round has still not ended, and the slot for repair reaches half of its limit and lets go of the segment. So no second round could bring it.
A larger receiver passes, but that changes the timing, and so proves nothing.

**Test.** `FleetScenarioTest.OpenBugSomeFleetsOnTheLeastLinksHaveAGap`.
