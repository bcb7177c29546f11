# Waypoints

[The design](../docs/internals/waypoints.md) is in the manual.

## The problem

After a crash or a power cut at 50 MB/s, a mirror was closed for 128 to 160 s, because it replayed the 13.7 GB since the plant's checkpoint. A site's power cut closed all mirrors at once.
[Stand-in checkpoints](stand-in-checkpoints.md) had cured only clean stops. A crash can tear pages, and the WAL has a page's image only at its first change after the plant's checkpoint.

## Options

These are computed for 50 MB/s of WAL, a disk of 250 MiB/s and 3,000 IOPS, replay at 150 MB/s and periods of 5.4 s. An index leaf packed to 1.42 kB with zstd 1.

| Option | 20,000 hot leaves | 1 million | Verdict |
|---|---|---|---|
| Parallel redo | 10 s needs 1.4 GB/s, or 8 with checkpoints 30 minutes apart. Just reading the spool takes 7 or 45 s | The same | It grows with the plant's interval |
| Skip records whose page is newer on the disk | The same reading, and 7 s for the leaves | Up to 333 s for the leaves | The same |
| Open before replay ends | | | Readers would go back in time |
| A checkpoint in place, with double writes | 3,700 IOPS, 30 MB/s and the copies | 79,000 IOPS or more | Beyond the disk |
| The same, with torn pages rebuilt from the WAL or a sibling | 3,700 IOPS | The same | It rests on a 16-bit checksum, and siblings lose power too |
| Redo on demand, from an index of the WAL | 13 MB/s for the index, and 4 GB of queues for each 5 minutes | The same, and 1,500 reads a second | The only way to 10 s at a million, but it needs our own redo |
| **Waypoints** | 5.3 MB/s, 0.07 core | Closed 41 s at 25 MB/s of images | Chosen |

## The prototype

It ran in the extension alone, with no mirror, page map or readers, on PostgreSQL 15.20 with 4 cores, 1 GB of buffers and that capped disk. Each figure is one run.

| | No waypoints | Waypoints | Also bridging |
|---|---|---|---|
| The disk's writes, MB/s | 43 | 56 | 62, 56 |
| Of which images | | 4.3 | 4.5, 4.3 |
| Requests a second | 1,123 | 1,426 | 635, 707 |
| p99 lag with no link, ms | 84 | 105 | 120, 126 |
| Cores | 0.40 | 0.43 | 0.56, 0.52 |
| Replayed again, MB | 2,753, only 55 s in | 495, 785 | 445, 675 |
| Current after a crash, s | 15.2 | 9.3, 8.6 | 5.7, 7.4 |

*Bridging* writes up to 8 hot pages between two cold ones. It halved the requests, so it was kept.

## What changed on the way into the mirror

| Question | The prototype, or the first plan | Chosen, and why |
|---|---|---|
| Who packs the images | A worker in the standby | The mirror. The extension links with nothing but the C library, and may run in another system. The journal is then also tested on the disk that forgets |
| Who restores them | Replay, into its buffers | The mirror, into the files. With buffers alone, the disk would keep stale or torn pages that the page map takes for settled: those that a vacuum marks without an image. A scrub would raise an alarm, and a sibling's copy would carry them |
| Tags as of the waypoint | Save the map and its undo log with each waypoint | Tags as of the journal's end. The undo log of one period has 2 million changes, or 28 MB. But replay reads no old page that the journal covers, so 8 MB of WAL are enough. Putting off the map's commit until the next waypoint was the other way, and would not have served a stop |
| A full ring | Replay waits | The waypoint is void. The ring grew from 64 to 256 MB, since all hot leaves come within a fraction of a second. It begins again at its start whenever it is empty, so it takes only the memory of its longest backlog |
| A hot page in a bridge | Written at once | Only if that needs no sync. Otherwise replay could wait for the page's lock through a sync of `pg_control` and one of the journal |
| Pages of visibility maps | Left out if hot | Always written. The mirror would otherwise find a bit that a skipped record has cleared |
| Which pages need no image | 8 MB of entries, one for each page | A bitmap for each 256 pages, which stays in the processor's cache |
| PostgreSQL's sync of all files after a crash | Before replay | Before the first waypoint or restartpoint. It would have waited for the restored pages |
| A checkpoint before the waypoint whose restartpoint the crash has interrupted | Wait for the plant's next one, which seemed to cost only WAL | The start replays that record. Without it a patch was refused, and at a gap no next checkpoint comes. Using no waypoint until the restartpoint ends would have slowed each crash in the half minute after a checkpoint, so PostgreSQL 14 still waits |

The price of never waiting was that a load with far more hot pages than the ring holds got no waypoint. [Late images](late-images.md) cured that.

## A stop

| Option, in the prototype | Result |
|---|---|
| A last waypoint, with all dirty pages in the journal | It lost: 1.7 to 5.8 s to stop on the capped disk, and 1.1 to 1.7 s to open. One core packs 54,000 to 90,000 pages |
| **Write them to the page cache, and sync none** | Chosen: current 1.1 to 1.5 s after the signal, on an uncapped disk |
| Adopt a living standby | Not built. It covers only kills, and every guard would need a second way to start |

The stand-in is bound to the machine's boot, but not to the mount, whose identity changes with each mount namespace. A disk that fails and is mounted again in one boot is left to the page checks.

## The whole mirror

`scripts/bench-restarts --beside 0.5.1 --seconds 45 --retain-seconds 15`, with PostgreSQL 15.20, an uncapped disk and 32 cores at a load average of 60 to 117 from other work. Both mirrors followed one plant, and were struck together.
Each event came 1.7 to 2.4 GB of WAL after the checkpoint. The time of 0.5.1 grows with that distance.

| Seconds closed | This design | 0.5.1 |
|---|---|---|
| All processes killed, and the page cache emptied | 6.1, 3.3, 3.0 | 12.2, 23.0, 12.4 |
| A crash of PostgreSQL | 1.8 | 10.9 |
| `kill -9` of pgdiode | 3.5 | 6.3 |
| A stop and a start | 1.6 | 1.5 |

Redo began 0.8 and 1.0 s after the mirror did, in two starts after a power cut. A stop gains nothing on this disk, where the old flush was quick.

In those 45 s the standby wrote 1.1 to 2.1 GB of pages, and that of 0.5.1 only 0.3 to 0.8 GB. Readings were dropped after 15 s, so 0.5.1 never wrote many of them, and it made no restartpoint.
The cost with readings that are kept, in bytes, requests and lag, has been measured only in the prototype.

## What the soak found

After the first fix below, 600 power cuts passed, 120 on each of 14 to 18. They tore 431,000 pages, 442 starts used a waypoint, and all 74,577 answers were right. With the stop that syncs no page, 162 more events passed on 14 and 18.

- A start whose first draft came before its first image made no journal for that stretch, so the next start saw a gap and ignored all later images. That happened once in about 300 power cuts.
  The page map refused the page, and the mirror replayed from the plant's checkpoint, so no answer was wrong.
- The first model of the disk lost writes that had been synced. PostgreSQL overwrites its environment, and the library had kept a pointer into it.

Each rule was then left out in turn:

| Without | What failed |
|---|---|
| The barrier; the sync of files; the writing of SLRUs; images after a start | The soak, within 36 events |
| The sync that a start owes; the check of the boot; voiding before a record of a database or a tablespace; removing the waypoint at another start | `test_pg_waypoints.py` |
| Advancing `minRecoveryPoint` | **Nothing.** Writing `pg_xact` advances it too, nearly always. So the plan refuses a waypoint that `minRecoveryPoint` does not cover, and a unit test has that case |
| Always writing visibility maps; holding back the undo log | **Nothing.** By the argument, they cost a false alarm or a slow start, and no answer |
| Acting on a wrong length | **Nothing**, since the whole file was then checked. A unit test has the lengths |

The last four were closed later. `test_pg_waypoints.py` now drops a table before the waypoint, which advances `minRecoveryPoint` early and so leaves `pg_xact` no cause to. It also vacuums after the draft, and has the page map saved while an image is unsynced.
Each of those three rules, left out, fails it. The fourth was deleted, since a short file is checked whole anyway.

A benchmark then found what 600 cuts had not. The tags are as of the journal's end, but the mirror's own sessions come in at `minRecoveryPoint`. One read a catalog's page that a record in between gives whole, and was refused.
No answer was wrong, but the mirror replayed from the plant's checkpoint and was closed for 44 s. Such a page now has no tag in that start.

### Before release 0.6.0

The soak ran again, with 535 power cuts on 14 to 18. They tore 442,000 pages, 339 starts used a waypoint, and all 52,582 answers were right. But one cut on 16 cost a rebuild: the page map failed a checksum as it was loaded.

A catalog of over 1.8 MB has more blocks than the root can name, so a further array names them. A load read that array and let go of it, and so its blocks counted as free. They could be overwritten before the next save, while the root still led through them.
Any crash or kill between a start's first write and its first save then lost the map. 0.5.1 has the same code. Only that run's catalogs had grown so large, but a database with some tens of thousands of files always has one. The tests of power cuts all used small maps.
With the fix, 516 more cuts passed, about 100 on each version, with that run's seed among them. They tore 430,000 pages, 334 starts used a waypoint, and all 50,772 answers were right, with no rebuild.

In another run the *stock* standby of 15.20 panicked, when a promotion upstream cut off a record that crossed a segment's end. The soak now starts it again after that panic.

## What they cost

One mirror had a loop device of its own with ext4, whose counters give the requests. It was not capped. The load was 50 MB/s with readings kept, on a lossless link, at a load average of 100 to 126.
Each row is one run of 27 to 32 s, once the buffers were full and with no checkpoint, scaled to 50 MB of WAL.

| Buffers | Waypoints | Write requests | MB on the disk | MB of pages | The mirror's memory, MB | p99, ms |
|---|---|---|---|---|---|---|
| 512 MB | Off | 2,662 | 59.0 | 44.9 | 82 | 127 |
| | On | 1,516 | 65.1 | 45.2 | 221 | 151 |
| 1 GB | Off, and the plant made only 32 MB/s | 2,013 | 58.2 | 42.8 | 74 | 100 |
| | On | 1,438 | 66.4 | 46.1 | 252 | 133 |
| | On, with late images | 1,430 | 69.9 | 49.2 | 116 | 304 |
| | The same, later, at a load average of 42 and 62 | 1,688, 1,545 | 69.7, 68.3 | 48.1, 47.1 | 149, 94 | 738, 55 |
| | Off, between those two | 1,648 | 48.8 | 42.8 | 77 | 182 |

The mirror's own writes, which are mostly its spool, grow by 6 MB with the images. In the run with 738 ms, replay was waiting for WAL three quarters of the time and hardly ever for a lock, so the delay arose before it, probably in the spool's sync.

An earlier comparison had shown 1.8 times the page writes and 40% more requests. It covered a mirror's first 45 s, of which one without waypoints spends half in filling its buffers with 1 GB that it writes later.

## What stays

| Part | Why |
|---|---|
| The check beside replay | A start at a waypoint uses the same code. What is left is one kind of start, for a mirror with no waypoint. In the fallback above, tracing 2.8 GB first took 10.6 s before 27 s of replay |
| `WriteBack` | With cached readers, the background writer and not the waypoint wrote all pages. Without it a capped disk once had a p99 of 3 to 7 s, and no capped disk was at hand to show that waypoints end that |

## Wrong guesses

- That waypoints would cost requests. With bridging they save some, and cost bytes.
- That images would pack 3 to 1. They pack 5.8 to 1, and noisier keys will do worse.
- That the page map would need a durable copy for each waypoint.
- That `minRecoveryPoint` could be the journal's barrier. It can name the record in progress, before that record's image exists.
