# An import crawled beside a busy plant, moved the gap, and exited 0

**Found by** a model-run check of the record against the promises. With a full receiver of 128 MB and a plant writing 1 MB/s, a gap of 76 MB took 158 s to import and left one of 148 MB.

**Cause.** New WAL filled the window that [the import needed](an-import-moves-the-gap.md), and each windowful waited 2 s for the lowest recent fetch to expire. Nothing looked at the outcome.

**Fix.** An import has an eightieth of the quota to itself. The receiver follows each connection that reads it, so what was read goes at once: 72 MB passed in 13 s at load 70.
The command ends with an empty store, which fails if the readers face a hole in the import or at its end. So an export that is shorter than the gap now exits 1 too.
A receiver that is beyond its target first waits up to 3 s for the readers to get past the end.

**Found on the way.** Seed 31500984 went over the quota, before this change too: an import counted repair's scratch files only up to half of the target. It counts them all now, and the seed is pinned.

**What no fix can do (open).** Let the gap end at Q, and let the plant have written W bytes that do not pack beyond Q by the time that an export of just the gap is imported.
The mirror needs all of them. It cannot replay any before the import, the export holds none, and the sender cannot learn that they are wanted, since nothing crosses the fibre towards it.
So they must lie in the spools of the sender and the receivers, whose quotas sum to S. For W > S some are in none, whatever the order of eviction, and the mirror halts again.
Nothing bounds W but the time that the export is carried. A halted mirror that stored the WAL itself would only add its disk to S.

A receiver is full of WAL beyond Q when the gap opens, since that is how it opens. So the only slack is WAL that two spools hold:

| Also held by | Used |
|---|---|
| A peer | Yes. [A full receiver passes on what a peer still holds](a-full-peer-evicts-an-import.md), so the gap ends where the largest spool begins |
| The sender | No. Evicting the newest WAL would buy the time that the sender's spool lasts, and pass the open test, whose 12 MB are under that spool's 32. But each receiver would then lack WAL that only a one-way repair can bring again, and a mirror that was down for a moment, or a new one, would lose it for the sake of one that may be retired |

**Tests.** `test_import_beside_a_busy_plant.py`, `RetentionTest`. An export of just the gap must end the halt in 15 s, with exit 0, if the plant writes less during the import than the receiver allows for.
If the plant has widened the gap before, `import` must name the rest, and importing that must end the halt. That the gap does not grow is marked `open_bug`.
For a while one test took either outcome, and so would have passed an import that always failed.
