# Proving the content of pages

## The problem

A running mirror's disk lost the write of a page on which 100 rows were deleted. Replay then deleted one more row there, within the same
checkpoint, so with no image of the page. The page had the right LSN and a fresh checksum, and the mirror counted 99,999 rows for 99,899 through
any number of scrubs. An empty sibling copied it, and gave the same count. `tests/e2e/test_proof.py` does this, and all of it fails at 6020584.

The manifest predicts LSNs. Predicting content would mean writing PostgreSQL's redo again, so the witness must be another machine.

## The mask

It follows `heap_mask()` and `btree_mask()`, which are the same in 14 to 18, with three differences.

- Lock bits stay. `heap_mask()` clears them in rows that are not frozen, but replay restores them, and they tell a locked row from a deleted one.
- The combo bit always goes. `heap_mask()` keeps it in frozen rows, yet replay of a lock clears it and the primary does not.
- Only the items are kept, and no gaps between them.

A primary and a standby with `full_page_writes` off agree on every page after upserts, locks, rollbacks and vacuums, on 14 to 18 (`page_mask_test.cc`).
On one core with SHA instructions, from memory, a table and its B-tree were masked and hashed at 1.2 GB/s by the piece, and at 1.0 GB/s by the page with checksums verified.

## Which pages can be compared

| Option | Why not |
|---|---|
| Those with equal LSNs | Without checksums on the plant, a vacuum moves the LSN on the standby alone. That is nearly every page of a historian |
| Those that the manifest calls unchanged | The proof should show when that model is wrong, so it must not rest on it. It would also hold the custody's lock across the network |
| Those older than both redo points | Right, but a lagging audit mirror would hide all that is newer |

Chosen: a reading of a page holds from the page's LSN to the redo point before the reading, and two readings are compared if those spans meet
within the history that both share. That needs only `pg_control`. Where the LSNs differ, the later page must be all-visible: any other
difference of LSN is the manifest's to find. A plant without checksums gives no way to see a torn page, so there our own page must show, after a
restartpoint beyond the copy's end, that nothing changed it during the copy. That wait is made only if something differs.

One case is reasoned and left: a database that is dropped and made again by file copy, with the same explicit OID, has old LSNs under old
paths. Against a reading from before that, a vacuumed catalog page could differ. One such witness closes nothing.

## Who yields

The first plan was a plain majority. It spreads damage: a harmed mirror and the sibling that it seeded outvote the sound third. So a database
records that it was inherited, and kin are one witness for pages from before the copy, and for all-visible ones, whose LSN can move with no new content.

Checking the new mirror before it opens would read everything once more, after the copy. The source checks itself against the others while it sends.

A mirror with no siblings at first halted when the plant's copy differed. But siblings are not configured by default, so a write lost on the
plant would have closed every mirror of such a site at once. Only warning would leave the wrong count for good. It now reseeds while it serves.

Asking every sibling about every piece would read each mirror's disk once for each mirror: 35 MB/s each at 1 TB and the scrub's pace, by arithmetic. One is asked,
at half that pace, and whoever finds a difference has the others look.

## Wrong guesses

The first test saw no damage. The page was full, so the plant pruned it at the next read, and replay of that removed the very rows whose deletion had been lost.

The test of seeding passed with the source's check switched off, because the first pass found the page sooner. It now waits for that pass to end.

## Under load

With passes every 14 s, `scripts/chaos --faults 60 --audit-mirrors 1 --set mirror.postgres.scrub_hours=0.004` kept every verdict and no mirror reported a difference:
seed 8201 without checksums, with forks, and seed 8202 with checksums, a clone and lost WAL.

`scripts/bench-lag --receivers 1 --mirrors 2 --seconds 70 --wal-mb-s 20 --primary-setting checkpoint_timeout=30`, on 8 cores with all files in memory, gave a p99
of 343 and 831 ms with the default pace, and 346 and 382 ms with `postgres.scrub_hours = 0.01`. So no cost showed above the noise. A slow disk was not measured.
