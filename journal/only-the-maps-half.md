# Only the map's half

[The manual](../docs/internals/vacuums.md) has the design, and [Performance](../docs/performance.md#vacuums) the figures.

## The problem

On a plant without checksums, a vacuum marks 2 GB of pages all-visible with 17 MB of WAL, in 2 s. Replay read and wrote all 2 GB, which took 8 s on a disk of 250 MiB/s, and every commit waited behind it.
[Reading in runs](replay-first-at-the-disk.md) had already brought that to the disk's limit.

## Options

| Option | Verdict |
|---|---|
| Skip the mark on pages that are not cached | Mirrors would differ from each other at random |
| Queue the records by page | It needs our own redo in every backend, and would hold waypoints back. It is the only cure for freezing, which remains |
| **Never touch the table's page** | Chosen. A prototype with no mirror replayed 2 GB in 0.17 s, against 4.0 s, and read and wrote nothing |

Both scans that test `PD_ALL_VISIBLE` also require a snapshot that was not taken in recovery, in the sources of 14 and 18. Every other use is on a primary.

## What was hard

| Question | Options | Chosen |
|---|---|---|
| `restore --out` makes a primary, which never clears a bit whose page lacks the flag. Without a cure the test counted 19,976 rows for 15,585 | Leave the maps out of the snapshot; set each flag from its map; remove the maps after the recovery | The last. The first fails, since the WAL brings a map's page whole with 32,000 pages' bits. The second writes the database twice, and would turn a wrong bit into wrong sequential scans. The vacuum that follows also mends the free space maps |
| That primary takes the plant's place, and a mirror follows it with its own maps. It counted 20,000 rows for 17,143 | Log the removal of each map; give the cluster a new identifier; recover at `wal_level = minimal` | The last, since mirrors and stock standbys already stop at that record. The first needs `pg_visibility` and a transaction in every database, and the second an edit of `pg_control` and the WAL |
| `restore --out` of 0.5.1 reads a copy of a later vault, and keeps the maps. The counts were the same | Warn in the manual; raise the snapshots' version | The version |
| Pages that 0.5.1 has stamped | Accept either LSN; forget the tag of a vacuumed page; switch at a saved position | The position. The others would let a stale page pass once it was vacuumed |
| A patch gave each page the plant's flag | Keep that; give the page map the plant's marks | The marks. Otherwise a patch would write every page that had been vacuumed since the first copy, while the mirror is closed |
| A mirror of 0.5.1 asks for a copy | Set the flags and predict its stamps; refuse | Refuse. The first is code for old programs alone, and a mistake in it is a wrong answer from that mirror's vault |
| A repair between mirrors that switched at different positions | Learn the sibling's tags; keep a sound page whose content is the same | Keep it |

## Beside a sibling of 0.5.1

The refusal above left a mirror of 0.5.1 with no source but the plant's copy, from its sibling's upgrade until its own.

| Option | Verdict |
|---|---|
| Give only the pages that no halved record has marked | It would serve most repairs, and no copy |
| Give anything until the first record is halved | One autovacuum ends that, within minutes |
| **Halve no record until every sibling is upgraded** | Chosen. The pages are then 0.5.1's own, so nothing is converted. Vacuums cost what they did in 0.5.1 meanwhile |
| The same, but switch under a running standby | Replay and the page map must agree on the position, and replay does not wait for the map. A restart in its turn needs no new rule |

A mirror of 0.5.1 is told by its refusal of a request that it cannot read, so no message has changed. The spare byte of an `Upkeep` seemed free for this, but 0.5.1 reads it as "restarting".
`upgrade_check.py` runs the real 0.5.1, with and without checksums. It takes a page and a whole database from an upgraded sibling, checks every file, and gives a right index-only count from `restore --out`.

## What it did not delete

The page map's record of marked pages, and the mending of their tears, stay for PostgreSQL 19 and for the WAL that is replayed by 0.5.1 or beside it.

## What it cured besides

- [A page that is torn just after a vacuum](bugs/a-page-torn-just-after-a-vacuum.md) is no longer written.
- Lost writes to many pages of a table that was since vacuumed cost a rebuild, because the sibling's pages looked too new. One repair now mends them.
- The mirror no longer reads each vacuumed page itself for a CRC, or keeps 80 bytes for it.

## Wrong guesses

- That a mirror of 0.5.1 would log its sibling's refusal. It takes a sibling that sends nothing for one that is down, so the upgraded mirror logs it.
