# The disk off the live path

## The problem

On separate machines, a mirror whose disk gave 250 MiB/s and 3,000 IOPS had a p99 of 6 s and more at peak, against the 3 s promised.
The job needs 48 MB/s. Sampling the kernel stacks showed three fsyncs between a frame and its readers: the spool's, the walreceiver's, and that
of `pg_control`. An idle fsync takes under a millisecond. Each of these waited for seconds, behind the gigabyte that a restartpoint or the kernel had queued.

## The design

| Part | What it does |
|---|---|
| Spool behind | `BranchKeeper` syncs each second, at a new run, at 512 MB, and when the standby asks |
| WAL in memory | `WalMemory`: up to 32 files with no name, which the standby inherits and the preloaded library opens in place of segments |
| The barrier | The library holds each write of `pg_control` until the spool is synced |
| Pacing | `WriteBack` writes changed files 2 MB at a time and waits for each piece. The library does the same before an fsync |
| Spreading | The background writer is on, and a restartpoint takes up to 30 s for each GB of buffers |
| Pages once | The library turns replay's page of zeros into `fallocate` |
| Drops aside | The library swaps a dropped file for an empty one, and the mirror frees it |

### Where the WAL lives

The plan was a link from `pg_wal` to a directory in `/dev/shm`. It was not built, for these reasons:

| Option | Against it |
|---|---|
| A directory in `/dev/shm` | Containers give 64 MB. A logout can empty it, and a full one makes the walreceiver panic. A killed mirror leaks it, and a second mirror's sandbox can reach it. Each needs a fallback or a sweep |
| Files on the disk that are never synced, and removed young | Their creation and `durable_rename` still wait for the disk, and the kernel writes them under pressure |
| Links in `pg_wal` to `/proc/self/fd/N` | Any tool that follows one opens a file of its own |
| **Inherited `memfd`s, found by name in a shared page** | It needs the preloaded library, which was there already |

A segment with no free slot is an ordinary file, so there is one fallback, and it is the old behaviour. Slots are reused without being cleared. And since a
segment exists before the walreceiver wants it, that no longer takes `ControlFileLock`, behind which it had waited for `pg_control`.

Every start now begins with no segments. That one rule replaced the code that mended short, blamed and half-switched segments, the scan for
the end of held WAL, and `FileCopyGuard`'s reading of `pg_wal`, which had cost a cold start up to 21 s. The price: a rotten spool is no longer covered by a second copy.

Two things in PostgreSQL's source would have broken it:

- A start streams from the redo point but replays nothing before it has read the checkpoint's record, gigabytes later. So that record's pages are put in `pg_wal` first, and removed when the stream begins.
- A restartpoint reads prepared transactions' records again from `pg_wal`. Keeping the segments that have one would need another look at each record.
  Instead the library asks for any segment that has left memory, which also covers whatever else may read back.

### What a power cut may take

The plan was to bound the unsynced tail and fetch it again. But receivers serve frames before they sync them. So a cut of the whole site could leave data files
that need WAL which nobody on this side has, and no way to become consistent. The barrier removes the case: it is the rule of a write-ahead log, with the spool as the log. A standby whose mirror is frozen
calls `syncfs` itself, so that its readers do not hang.

The kernel reports a failed write once, perhaps to `WriteBack`. So the barrier also waits for the pieces begun before it, and no restartpoint can complete over a lost page.

Three things can still be ahead of the spool:

| What | Rule |
|---|---|
| The manifest | It syncs the spool before it is saved |
| Files that replay changes with no word in `pg_control`, such as a dropped database's | A mismatch at a start is no damage while the WAL can still come back (`LostTail`). Listing such records, to sync before each, would have been a list to keep right for five versions |
| What readers saw | The opening rule never leaned on the tip. But a new run could lead the shortened branch round a fork that readers were past, so it first keeps to its run as far as a receiver says that it was served |

## Measurements

    scripts/bench-lag --running --dir DIR --seconds 150 --retain-seconds 40 --seed 2107

The lab had one receiver, a link of 400 Mbit/s, 1 GB of buffers, and nine mirrors, each on its own virtual machine of 4 cores. Their disks were held to 3,000 IOPS, under ext4 with `discard`
and no journal. Runs of `6020584` and of this design alternated. Figures are p99 in ms.

| Build | Seed | In memory | 250 MiB/s | 125 MiB/s | Bytes written for a byte of WAL |
|---|---|---|---|---|---|
| Target | | | 500 | 500 | 1.2 |
| `6020584` | 2111, 2112, 2113 | 2,056; 1,444; 1,128 | 5,683; 4,049; 10,960 | 14,425; 12,663; 17,417 | 1.9 to 2.0 |
| `bd8a651`, with restartpoints of 30 s | 2103 | **4,653** | **4,509** | **4,630** | 0.85 |
| | 2104 | 353 | 369 | 352 | 0.9 |
| | 2105 | 395 | 405 | 397 | 0.9 |
| `9ad1115` | 2107 | **768** | **511** | 473; six others 425 to **570** | 0.9 |

In run 2103 the receiver waited 4 s for a repair. In 2107 one checkpoint of the plant's delayed all mirrors, the one in memory most.

[The manual](earlier-measurements.md#on-an-ordinary-disk) has later runs. For each part, nine mirrors of one plant ran side by side, and a
patch that was not kept switched parts off on some. Disks gave 125 MiB/s and 3,000 IOPS. Each figure is one run. "Bytes" are written for each byte of WAL.

| Without | p99, ms | With all parts, beside it | Bytes (0.9 with all) |
|---|---|---|---|
| The spool behind | 1,781 | 352 | 0.9 |
| WAL in memory | 1,128 | 352 | 1.9 |
| Both kinds of pacing | 4,208 | 352 | 0.5 |
| Drops aside | 1,247 | 352 | 0.9 |
| Pages once | 354 | 352 | 1.5 |
| The spread by time: 2 GB of `max_wal_size`, as before | 475, on the slowest machine | 352 | 0.9 |
| The barrier | 418 | 397 | 0.9 |
| The background writer | 401 | 397 | 0.9 |
| The paced fsync | 417 | 397 | 0.9 |
| `WriteBack`, with the fsync still paced | 401 | 397 | 0.4 |
| Nothing, but 60 s of spread in place of 30 | 416 | 397 | 0.9 |
| Nothing, but `checkpoint_flush_after` on | 399 | 397 | 0.9 |

So four parts are each needed, and the barrier costs nothing that shows. Either kind of pacing is enough here. But the load drops its partitions after 40 s, so without `WriteBack` half of the pages were never
written at all. On a plant that keeps its data the kernel would write them in floods, so it stays. That case was not run.

With only one part on, no mirror came near. In that run a hole at the receiver gave even the mirror in memory a p99 of 4.7 s, so the median tells more:

| Only | p50 | p99 | Bytes |
|---|---|---|---|
| None | 170 | 9,839 | 1.9 |
| The spool behind | 814 | 16,249 | 2.0 |
| WAL in memory | 46 | 9,128 | 0.8 |
| Pacing, on the slowest machine | 4,044 | 10,074 | 2.3 |
| Spreading | 207 | 10,237 | 1.9 |
| Pages once | 48 | 7,167 | 1.5 |
| All | 39 | 4,630 | 0.85 |

### Power cuts at peak

Each cut dropped all unsynced writes and `/dev/shm`, 20 to 50 s after the last. The plant made a checkpoint every 10 s. After each run every table equalled the primary's, and the mirror had neither halted nor rebuilt.

| Cut | Times | Until live again |
|---|---|---|
| The mirror | 8 | 18 to 27 s |
| The receiver and the mirror, with 4 GB of `max_wal_size` | 10 | 22 to 46 s at first. Then the cuts came faster than it recovered, and it took 79 s after the last |
## Wrong guesses

- **That the fsyncs were all.** With them gone, p99 was still 1.1 to 1.3 s. Stack samples showed every long wait in `truncate`, as a dropped partition's extents were
  discarded one by one. Pacing and `fallocate` had made it worse, since more of each file had reached the disk.
- **That the spread should follow the plant's interval.** A restartpoint writes at most the buffers, whatever the interval, and 30 s were as good as 60. Longer only adds to what a restart replays.
- **That `max_wal_size` should be out of the way.** At 1 TB, a restartpoint ended no sooner than two minutes after a start. A mirror whose power was cut every 30 s replayed the same 4 GB and more each time, until
  the test's disk of 8 GB was full. 4 GB for each GB of buffers still let 4 to 8 GB pile up, and bought no lag. It is back at 2.
- **That a failed sync was handled as before.** The simulator found two faults in 10,000 seeds. The mirror kept asking for a later hole that it had filled, and never for the first. And a rescan took forgotten
  frames back from the page cache, which no later fsync writes. A restart's scan can still do that, after a failed fsync and a kill.
- **That a dropped file may be missing for a moment.** The library renamed it, and then made an empty one. But `mdunlinkfork` cancels the file's fsync only after
  the truncation, and a restartpoint that misses a file twice panics. This was found by reading `sync.c`, and never seen. `RENAME_EXCHANGE` leaves no such moment.
- **That a forced promotion was harmless once `pg_wal` is emptied.** Its history file stayed, and the standby looked well. Histories are now written afresh from the feed at each start.

## Not done

Scattered writes, and `shared_buffers` sized from the plant. Several mirrors on one disk. XFS, and real disks.
