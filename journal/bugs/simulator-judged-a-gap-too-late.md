# The simulator judged a gap too late

**Found by** simulator seed 22028531: "the sender skipped WAL".

**Cause.** The checker was wrong. The plant had been restored and had recycled the WAL, so the sender rightly began a new run after a
gap. That run's first frame waited 3 s for the link, and meanwhile the plant was restored again. The checker asked whether that later
history excused the gap.

**Fix.** It also asks, by the same rule, at the moment when a run begins.

**Test.** With only this change, the seed passes on release 0.3.0. It is not pinned, since later changes to the sender lead it elsewhere.
