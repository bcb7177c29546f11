# An import crawled beside a busy plant, moved the gap, and exited 0

**Found by** a model-run check of the record against the promises. With a full receiver of 128 MB and a plant writing 1 MB/s, a gap of 76 MB took 158 s to import and left one of 148 MB.

**Cause.** New WAL filled the window that [the import needed](an-import-moves-the-gap.md), and each windowful waited 2 s for the lowest recent fetch to expire. Nothing looked at the outcome.

**Fix.** An import has an eightieth of the quota to itself. The receiver follows each connection that reads it, so what was read goes at once: 72 MB passed in 13 s at load 70.
The command ends with an empty store, which fails if the readers face a hole in the import or at its end. So an export that is shorter than the gap now exits 1 too.
A receiver that is beyond its target first waits up to 3 s for the readers to get past the end.

**Found on the way.** Seed 31500984 went over the quota, before this change too: an import counted repair's scratch files only up to half of the target. It counts them all now, and the seed is pinned.

**What no fix can do.** A full receiver must evict as much as the plant writes, also while the export is carried, so an export of just the gap can be too short on arrival.
Dropping the newest WAL instead would buy the time that the sender's spool lasts, at the risk of WAL that was safe. That was not tried.

**Tests.** `test_import_beside_a_busy_plant.py`, `RetentionTest`. The first version of the former required an export of just the gap to end the halt,
though its plant could widen the gap before the import began. That case now allows exit 1 with the new gap. A larger gap, exported up to the present, must end the halt.
