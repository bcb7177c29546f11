# A small write brought a flood back

**Found by** a model-run test of [the fix for a flood that had ended](a-flood-that-had-ended-got-no-repair.md).

**It showed** as a gap after a cut of 1 s. A flood of 360 MB was still crossing through a spool of 96 MB, and the plant, idle for 7 s, had written 4 MB more.

**Cause.** Any write of a sixth of a second of the link ended the lull. After a lull of 5 s, `PlantLoad` then took the plant for one that writes in batches, and WAL was evicted with no repair until the whole debt was paid.

**Fix.** Once the lulls add up to 5 s, only another long flood ends one: the same 15 s of the link, beyond the calm rate, that made the first.

**Missed at first.** A model-run test of this fix put the small write and the pause *before* the flood, and got the same gap. Pauses before the first long flood now count for nothing.

**Cost.** A plant that pauses for 5 s and then stays busy has its WAL wait for repair once more, while it writes that much, and only if the spool is full of WAL that has had none.

**Not taken.** The same rule for the shorter pauses too. A steady plant with a log of over half the link would then have been delayed after each pause of a second.

**Open** for a second long flood, over 5 s after the first and before its debt is paid. Such a plant looks like one that writes in batches.

**Tests.** `test_small_write_after_a_flood.py`, `test_small_write_before_a_flood.py`, `PlantLoadTest.OnlyAnotherLongFloodBringsOneBackThatHasEnded`.
