# Looking ahead in the WAL

## The problem

Replay took 11.8 core-seconds for each GB of WAL with its walreceiver, against a roofline of 1.35, and ran at 65 to 100 MB/s. A mirror
that was behind gained so little on the plant that every recovery took minutes. A profile put over half of the time in cache and
TLB misses: each reading goes to another of 20,000 index leaves, found through a hash table that is itself out of the cache. No setting gained over 15%.

## How it was measured

Virtual machines of 8 cores (AMD EPYC, 2.6 GHz), PostgreSQL 15.20, 1 GB of buffers, and the recordings of `scripts/bench-replay`.
Two things spoiled the first figures:

- A stock standby took from 8.6 to 18 core-seconds a GB, by the machine and its neighbours' load. So variants ran side by side on one machine.
- These machines return free memory to their host within two seconds. Getting it back was half of a first run's profile, and made
  the walreceiver cost 4 in place of 1. `--fill-cache` leaves none free. Without it, only user time can be compared.

## What each part gains

User time of the startup process, in core-seconds a GB of `readings`, with only that part taken out of the finished library.
Three runs, each beside the whole library. A stock standby took 10.7 to 11.6.

| Without | Takes | The whole library beside it | The part gains |
|---|---|---|---|
| Prefetches | 5.72, 5.65, 4.15 | 2.65, 3.03, 2.29 | 1.9 times |
| Hints of the buffer | 5.61, 5.07, 4.85 | The same | 2.1 times. The buffer table's misses come back |
| Runs of leaf inserts | 3.89, 3.80, 3.82 | 2.59, 2.93, 2.77 | 1.4 times |
| 2 MB pages | 4.05, 3.21, 3.08 | The same | 1.1 times, and 0.4 of system time. The host's own pages seem to be small, so bare metal may gain more |
| Fetching 16 page headers at once | 3.15, 2.99, 3.14 | 2.81, 2.77, 2.79 | 1.1 times |
| Fetching a page that will be pruned, on `scattered` | 6.72, 7.84, 7.76 | 7.22, 6.50, 6.78 | 1.15 times in two runs of three |

Two parts lie outside the library. Neither saves CPU in all, but both move it off replay's one core:

| Part | Startup's system time | Other |
|---|---|---|
| The background writer, and extending files without zeros, together, in memory | From 2.7 - 3.0 to 1.4 - 2.8 | The writer takes 1.4 to 1.8. Alone it gained nothing: 10.7 against 9.8 in all, in an early build |
| Extending without zeros alone, on ext4 | From 4.1 - 5.6 to 1.4 - 2.2 | The disk gets 0.87 bytes for each byte of WAL, not 1.7. `fallocate` page by page once left 5,281 extents in a file, and with space reserved ahead 11 and 92 |
| Then `ftruncate` into that space, in place of `fallocate` | From 2.60, 1.70, 1.60 to 2.34, 1.55, 1.44 | |

## Where to look

| Way | Outcome |
|---|---|
| Peek at the raw WAL page, beside the reader | A prototype: 1.9 times. It sees only a record's first block, starts cold at each WAL page, and goes blind once `recovery_prefetch` moves the reader on |
| Have PostgreSQL decode ahead, and walk its queue (`6647c98`) | Chosen. 2.0 times, for every kind of record, with or without `recovery_prefetch`. It must stop at a record that may change the timeline, as PostgreSQL's prefetcher does |
| Also take runs of leaf inserts from the raw page (`bd24af1`) | Chosen. With the misses gone, the profile was flat: decoding, two spinlocks and the transaction's bookkeeping for each 72-byte record |
| Apply those inserts with code of our own (`bd24af1`, `-DX_DIRECT`) | Lost. 3.22, 2.71, 2.94 against 3.34, 2.92, 3.08. For 5%, PostgreSQL would no longer be the one that writes each page |

The first idea for runs was to apply the following inserts while replaying the first. That is wrong: a page could be written with an LSN beyond the position that
PostgreSQL puts in `minRecoveryPoint`, and a restart would open too early. So the reader is moved to the run's **last** record, and the
others are applied when that one is. If the reader cannot decode it at once, the move is undone, so no insert is ever held without a record to carry it.

## Wrong guesses

- **The first version was no faster than the prototype, with 2 MB pages and all.** `memmove` and `MarkBufferDirty` were still a quarter of the
  profile. GCC had deleted the whole third stage, since a loop of prefetches has no effect. Counting `prefetch` in the disassembly showed it.
- **A prefetch is not free.** One instruction, the fetch of the page's header, had 48% of the library's own time. It waits for
  the address to be translated, and the locked instructions of each record keep those waits from overlapping. Hence the batches.
- Touching the page's second 4 kB in the same batch gained nothing (2.67, 2.73, 2.91 without; 2.81, 2.77, 2.79 with). Nor did
  batches of 32, other distances, a 64 kB decode buffer, or a background writer five times as eager.
- Run one after the other, our own apply seemed to gain 25%. That was the neighbours.
- Free-space maps differed from a stock standby's with 1 MB of buffers. The same two files differ between two stock standbys,
  because some changes to them are hints that an eviction loses. The comparison takes only their size.

## Prefetching from the disk

`recovery_prefetch` looks up every page in the buffer table, and its hints do not count as uses: with 128 MB of buffers it read 660 MB where `off` read 6.
So the library turns it on only while pages really come from the disk, by `getrusage`, and replaces its hints. Random updates of a cold table, in MB/s:

| Disk | Stock | Stock, `on` | Library, never on | Library |
|---|---|---|---|---|
| A model that takes 0.5 ms for a read, one run | 1 | 5 | 1 | 8 |
| The real one, which is fast, three runs | 8 to 10 | 12 to 15 | 8 | 8 to 9 |

The second row is two seconds from a cold start, in which the library spent up to a second more in the kernel, probably on getting 2 MB pages from the host. So it **loses** to `on` there.

## Loading it

`shared_preload_libraries` would check only the major version, and needs a file that the sandbox and the lab's user can read. The program already carried one library
for `LD_PRELOAD`, and 2 MB pages need `mmap` wrapped anyway. The library finds its own version string and configure options in the running program, or does nothing.
Trusting a minor release to keep its structures would spare operators a rebuild, but one moved field in the reader could lose records in silence.

Shared memory goes on 2 MB pages piece by piece, as replay first uses each. Doing it at the start would take all of `shared_buffers` from every quiet mirror.

## Checks beyond the tests

| Check | Result |
|---|---|
| PostgreSQL's regression suite on the plant, on 15.20, 16.14, 17.10 and 18.6, replayed with 128 MB and 2 MB of buffers | All 2,857 to 3,077 files equal to a stock standby's |
| 14 kills with SIGKILL during 1 GB of `readings`, with 16 MB of buffers, on 18, four times | Files equal |
| The library without its CRC check; with a wrong LSN for taken inserts | Each fails its test |

## What is left

In a mirror at peak, no function of PostgreSQL's has over 5% of the startup process. Prefetches that wait for translation take about 10%, pins and locks 12%, the
insert itself 10%, extending files 8%, reading the WAL 6%, and CRCs 3%. The walreceiver's own copy is 0.2 core-seconds a GB, and its time in the kernel 0.8.
Reading the WAL in larger pieces or a faster CRC could each gain 3% at most, and were not built. Going much nearer the roofline means changing pages
without PostgreSQL's pins and locks, or on several cores. `upserts` and `scattered` have no long runs, and spend their time in PostgreSQL's own pruning and updates.
