# A flood after a restart passed for a gap

**Found by** the simulator, with `--fleets --seeds 3015`.

**It showed** as a halt at a gap, 1.6 s after a restart of the sender and the start of a flood. No WAL was lost.

**Cause.** A beacon describes one run. The flood evicted the end of the earlier run, where the mirror waited, and the sender promised that WAL in a backfill.
The mirror heard of the eviction before it heard of the promise. Only the live run's description claims what a backfill will bring.

**Fix.** After news of a run, earlier WAL that the beacon claims counts as repairable until backfills have been described again. WAL that the sender no longer claims at all is still a gap at once.
Where only an unusable run holds it, the halt may come one turn of the descriptions later.

**Tests.** `JudgeTest.WhatAnEarlierRunHasEvictedIsNoGapUntilBackfillsHaveBeenDescribedSince`, `FleetScenarioTest.AFloodJustAfterTheSendersRestartHaltsNoMirrorAtAHoleInTheEarlierRun`.
