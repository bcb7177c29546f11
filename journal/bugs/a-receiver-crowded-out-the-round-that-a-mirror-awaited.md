# A receiver crowded out the round that a mirror awaited

**Found by** a model-run trial of floods, before any release had the rounds.

**How it showed.** After a cut of 8 s in a bulk load of twice the spool, three rounds were sent, and yet the mirror halted at a gap. The receiver had the sender's quota.

**Causes.** The scratch space overflowed, and the receiver gave up the round's segments hundreds of times.

- A round counted as awaited only if WAL had been evicted here. WAL that had never arrived did not count, so the round gave way to the remains of the live waves.
- A segment that was solved kept its scratch file until the next sweep, and was among the last to go, since it was large.

We first suspected the eviction of segments with no whole frame. The traces that we read showed none.

**Fix.** A round is also awaited while more than an eighth of the capacity is missing ahead of a mirror. Solved segments go first. Three trials that were stuck 32 s after the cut became two that healed in 20 and 23 s.

**What remains.** In the simulator, one of three such cuts still took over 45 s to heal. The cause is not known.

**Test.** `RetentionTest.ABackfillIsAwaitedForMuchWalThatNeverArrivedThoughNothingWasEvicted`. The order of solved segments has no test of its own.
