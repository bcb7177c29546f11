# Blends took a small receiver over its quota

**Found by** a model-run simulation of outages at a receiver with a fifth of the sender's quota.

**It showed** as 50.4 MB on disk under a quota of 50.1, where the checker stopped the run.

**Cause.** Visits may take half of the quota, and blends a quarter. The segment that is arriving is never evicted, and there it took a third.

**Fix.** If eviction cannot make the room, the oldest blends give way. The cost is that they are not solved.

**Test.** `OutageScenarioTest.RepairStaysWithinTheQuotaOfASmallReceiver`, in the simulator only.

**Left.** Under a quota of two segments, visits and the arriving segment alone can pass it, by the same sum. That was not run.
