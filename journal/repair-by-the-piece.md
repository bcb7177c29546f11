# Repair by the piece

## The problem

One bad page cost a whole database: a copy of all of it, room for two, and the replay since that copy. At 1 TB the mirror was closed for hours, to replace 8 kB that its sibling had.

## Options

| Option | Verdict |
|---|---|
| Replace the page under the running standby | No session would end. But replay could meet the page at any moment, and a page from the sibling's future would be read at once |
| Take any page that has the manifest's tag | The tag has 15 bits of the LSN. A sibling's page is often of another moment, so one such repair in 32,000 would give wrong rows |
| Take the page from the plant's copy | It is signed. But the manifest knows when a file was last written, and not a page, so it can be shown right only for a file that no WAL has written since. A copy also has no index, so it must be read from its start. Not built |
| Stop the standby, take the pages as a base backup would, and replay past them before opening | **Chosen** |

## Why no reader sees a wrong answer

Let R be the stopped standby's redo point, and E the end of the sibling's WAL after it has read a piece.

1. **The page is no older than R.** The sibling reads only once its own redo point is at or after R, so its file holds every change before R.
2. **It is no newer than E,** since the sibling cannot have replayed WAL that it did not have. A torn read fails its checksum, and is not sent.
3. **It is of this history.** The mirror writes it only once its own branch shares a run with the sibling's up to E, and that WAL is synced on its own disk.
4. **Nobody reads before E.** That position is saved before the page is written, and every later start honours it.

These are the conditions of a base backup, for one file. If the WAL from R to E does not change the page, it is the right one already. Otherwise replay overwrites it with an image, or skips by its LSN the records that it has had.
The exception is a record that copies a database's files. The start's check already refuses a page that is newer than `pg_control` while such a record is ahead.

The repair vouches for nothing itself. It takes away the file's stamp, so the next start holds all of the file against this mirror's own manifest, which came from the plant's signed WAL.
A wrong choice of pages, or a mistake in the manifest, therefore ends in a rebuild, as it did before.

**A kill** at any point leaves the record of the damage in place, because that is cleared last, after the pages are synced. The next process repairs again. If the kill came after the last page was written,
it finds no page to take. That at first cost a rebuild, [and now ends the repair](beyond-memory-side-by-side.md#the-record-under-faults).

**A sibling's page may be wrong under the right checksum and LSN.** The same holds for a sibling's whole database, so the same three guards apply. The sibling first compares the piece with its other siblings.
The repaired database counts as inherited, so that the two are one witness in a vote; that rule knows kin by their base copy, so a sibling of another base copy is refused.
And if a receiver holds a whole copy, the database is compared with it before it opens. That comparison still reads the whole database, and could be narrowed to the repaired files.

## Tried

- Under a load that keeps a table's sum, eight pages were damaged and the mirror was killed within 0.15 s of finding that, twelve times each on PostgreSQL 14 and 18. That gave 23 repairs, one rebuild and no wrong answer.
- At first each sibling was asked once. When both mirrors were started together, as after a power cut, the damaged one asked before the other had opened, and rebuilt. It now asks again for a second for each GB, which is less than a rebuild takes, so a sibling that never comes costs less than a second rebuild would.
- At first the sibling alone chose the pages. A page of zeros whose table was vacuumed while the mirror was down looked like one that replay would write, so nothing was sent and the mirror rebuilt. The mirror now always asks for the page that its finding names.
- Two runs of `scripts/chaos` with damaged files had 64 faults and 20 repairs, and kept every promise that they tested. One was on 18, with a plant that has no checksums.
