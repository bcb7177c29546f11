# A flood that had ended got no repair

**Found by** a model-run test of the link.

**It showed** as a gap after a cut of 1 s, while 360 MB crossed through a spool of 96 MB. The plant was idle, and the slot had room.

**Cause.** `PlantLoad` remembers a flood for six times as long as it takes to cross, so that batches count by their average. All that time, WAL was evicted with no repair.

**Fix.** A flood of 15 s of the link or more stops counting a second after it ends. If the pauses between floods add up to 5 s before the debt is paid, the plant
writes in batches, and counts as busy. So a busy plant is delayed once, and its lag does not grow.

**Cost.** The part of such a flood that outlasts the spool crosses at half speed.

**What failed.** The same rule for floods of any size delayed the first batch in `ALogOfOverHalfTheLinkWaitsForNoRepairThoughTheSpoolIsFull`, whether the lull began after 1, 2 or 3 s.

**Tests.** `test_a_short_cut_is_repaired_while_a_flood_crosses`, `PlantLoadTest`.

**Open** while the plant goes on writing, and for a shorter flood through a smaller spool. A log of over half the link cannot be sent twice, and the sender cannot learn
which part to repeat. The sender now [says so beforehand](../quotas-that-are-too-small.md).
