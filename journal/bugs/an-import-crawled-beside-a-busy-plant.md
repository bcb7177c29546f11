# An import crawled beside a busy plant, moved the gap, and exited 0

**Found by** a model-run check of the record against the promises. With a full receiver of 128 MB and a plant writing 1 MB/s, a gap of 76 MB took 158 s to import and left one of 148 MB.

**Cause.** New WAL filled the window that [the import needed](an-import-moves-the-gap.md), and each windowful waited 2 s for the lowest recent fetch to expire. Nothing looked at the outcome.

**Fix.** An import has an eightieth of the quota to itself. The receiver follows each connection that reads it, so what was read goes at once: 72 MB passed in 13 s at load 70.
The command ends with an empty store, which fails if the readers face a hole in the import or at its end. So an export that is shorter than the gap now exits 1 too.
A receiver that is beyond its target first waits up to 3 s for the readers to get past the end.

**Found on the way.** Seed 31500984 went over the quota, before this change too: an import counted repair's scratch files only up to half of the target. It counts them all now, and the seed is pinned.

**What no fix can do (open).** A halted mirror needs all WAL from its gap to the present, and an export of just the gap holds none that follows it. So the rest must fit in the spools of the receiver and the sender,
which the plant outgrows if the export is carried for long enough. Evicting the newest WAL instead would buy the time that the sender's spool lasts. But it would open a second gap for any mirror
that was merely down for a moment, and would do so for the sake of one that may be retired. That was weighed and not built.

**Tests.** `test_import_beside_a_busy_plant.py`, `RetentionTest`. An export of just the gap must end the halt in 15 s, with exit 0, if the plant writes less during the import than the receiver allows for.
If the plant has widened the gap before, `import` must name the rest, and importing that must end the halt. That the gap does not grow is marked `open_bug`.
For a while one test took either outcome, and so would have passed an import that always failed.
