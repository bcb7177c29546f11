# Replay first at the disk

## The question for separate machines

One machine with a fast disk and much memory can count requests, but cannot show who waits for whom. With 18.5 GB of data for 4 GB of memory, on a disk of
250 MiB/s and 3,000 IOPS, what p99 do these changes give beside 0.4.0, and what does each gain by itself: reading runs of pages together, slowing readers while
replay needs the disk, cancelling readers together, a scrub that gives way, and a cheaper sync for 14 mirrors on one disk?

The smallest set of machines that answers it side by side is a plant of 8 cores with four mirrors of 4, and for the 14 historians three machines of 8.

## Method

`scripts/bench-large` ran on virtual machines with PostgreSQL 15.20, ext4 without a journal and 8 MB of read-ahead. Four mirrors followed one plant: 0.4.0, the new
build, and two on which a patch that was not kept could switch one part off. Each had one sibling and `scrub_hours = 0.45`, which is the pace of 1 TB. The sender and the receiver were
those of 0.4.0. Every commit and every answer was checked, and none was wrong.

- The cap gives reads and writes separate budgets. It releases requests every 100 ms in the order of their arrival, so a sync cannot pass queued writes as it can on a real disk.
  **A disk with one budget for both was not tried.**
- The machines allowed only 8 MB of locked memory, so most libraries' code was not locked. What locking gains by itself was not measured.
- Their speeds differ, so compare only figures of one row.

The build changed as the runs showed more. **A** reads runs together, slows readers while replay waits for the disk, cancels together and slows the scrub. **B** also slows readers while others are being cancelled.
**C** also writes back sooner. **D** also slows readers while the mirror reads its catalogs. **E** is D with the background worker and the page map, which were written at the same time.

## Results

Figures are p99 in ms. A second figure under "New" is another mirror with nothing switched off, which in the runs of E had build D.

| Case | Seed | Build | 0.4.0 | New | With one part off |
|---|---|---|---|---|---|
| 52 MB/s, autovacuum and the scrub. Target 500 | 4332 | B | 502 | 326 | Readers' share, with no readers: **543**. Runs: **1,808**. Both were floods of writes |
| | 4334 | C | 3,562 | 315, 256 | Early write-back: 2,980 |
| | 4350 | E | 1,262 | 326, 320 | The scrub giving way: 318 |
| | 4351 | E | 1,271 | 322, 322 | The scrub giving way: 331 |
| The same with 8 trends and a report. Target 1,000 | 4326 | A | 19,300 | **1,523** | Readers' share: 1,825. Cancelling together: 1,623 |
| | 4333 | C | 9,642 | **4,902, 3,282** | Early write-back: 6,943 |
| | 4335 | D | 83,925 | 367, 435 | Early write-back: 3,994 |
| | 4336 | D | 6,868 | 443, 389 | Early write-back: 3,969 |
| | 4337 | E | 92,773 | **1,306, 1,198** | The scrub giving way: 1,021 |
| 22 MB/s, 32 trends and 3 reports. Target 1,000 | 4321 | A | 5,456 | 919 | Readers' share: 644. Cancelling together: 858 |
| | 4325 | A | 7,184 | 536 | Readers' share: 548. Cancelling together: 1,397 |
| | 4338 | E | 9,148 | 331, 840 | The scrub giving way: 530 |
| 22 MB/s and 256 trends. Target 1,000 | 4324 | A | 1,253 | 755 | Readers' share: 837. Cancelling together: 1,072 |
| | 4339 | E | 17,228 | 386, 323 | The scrub giving way: 359 |
| | 4352 | E | 410 | 303, 320 | The scrub giving way: 322 |

Runs at 52 MB/s lasted 130 s, with `--retain-seconds 40` and a `max_wal_size` of 6 GB. The others lasted 70 s. With 2 GB and 30 s (seed 4323), even 0.4.0 had 476 ms beside 320. Run 4322 was lost to a fault of the benchmark's, and so was a first vacuum, which a checkpoint had turned into page images.

| A vacuum of 2.1 GB, in seconds. Limit 8, target 10 | 0.4.0 | New | Without the readers' share | Without runs |
|---|---|---|---|---|
| Alone | 47.6 | 7.4 | 7.1 | 7.3 |
| Alone | 47.2 | 8.7 | 8.2 | 44.0 |
| Alone, build E. The other rows are of B | 36.1 | 8.1, 8.1 | | |
| With 32 trends and a report | 78.7 | 9.6 | 23.5 | 49.1 |

Some of the table stayed in the buffers, hence times under the limit. Without runs, the kernel's own read-ahead sometimes does the job: 0.4.0 too read at full speed for its first seconds.
Why it lasted through one whole run was not isolated.

| 14 historians on one disk: p50, p99 of the worst | MB/s | 0.4.0 | Build A |
|---|---|---|---|
| Uneven, seeds 4311 to 4316. Targets 25 and 450 | 39 | 35, 445 | **32**, 388 |
| | 46 | 37, 386 | **29**, 371 |
| | 46 | 41, 536 | **40, 503** |
| | 47 | 29, 342 | **27**, 334 |
| | 44 | 31, 346 | **28**, 352 |
| | 37 | 37, 371 | **35**, 362 |
| Equal | 56 | 79, 690 | 43, 704 |
| Equal, with 200 rows to a commit | 23 | 58, 333 | 22, 329 |

The plant's 8 cores also ran the sender, the receiver and 28 probes that looked every 10 ms. They could not make 56 MB/s of uneven load, and the mirrors then made only about 250 syncs a second,
so the disk's cap was rarely the limit. Of these changes, it is mainly the cheaper sync that acts here. The device counted 5.8 write requests for each flush with 0.4.0, and 3.1 now: the frames, the flush, and an inode,
which ext4 writes for its new time if it has no journal.

One historian at 136, 126 and 120 MB/s, with 32 GB of memory, had a p99 of 485, 386 and 416 ms with build B, beside 558, 395 and 367. The plant could make only 60 MB/s of the usual readings,
so a further session added unindexed ones.

## The changes, and why

| What replay waited for | Change | Other options |
|---|---|---|
| One request for each vacuumed page | The shim's `posix_fadvise` finds runs among replay's prefetches, and asks for 256 kB at a time | No prefetch loses on scattered pages. Switching it off during runs fails when a vacuum and scattered inserts interleave |
| Readers' reads | A reader that used the disk sleeps afterwards, while replay needs the disk | See below |
| Cancelled readers, one after another | When PostgreSQL signals the first, the extension signals the rest of PostgreSQL's own list | Finding each record's conflict horizon ourselves needs code for every record type and version, and misses locks |
| The spool's sync, behind 200 MB that the kernel had queued | `WriteBack` does not rest while dirty pages are over a sixteenth of the kernel's threshold. That cost 11% more write requests | Never resting would cost the same on machines with memory to spare |
| The mirror's own query, which read evicted catalog pages at 100 ms each while WAL was held back | Its reads slow readers too | Keeping the catalogs in memory has no bound |

**A rate for readers, and not a number of them.** The plan was to let only a few readers wait for the disk at once. But one reader at 0.2 ms a request uses up 3,000 IOPS alone, and one scan queues 16 MB.
A limit before the read also needs to know whether the page is cached. Paying afterwards, by what the kernel says was read, needs neither.
A sleeping reader may hold a buffer that replay wants, so it looks at replay's wait event every 10 ms and goes on when that is a lock or a buffer.
In runs 4335 and 4337, the new mirrors answered 228 to 575 trends, and 0.4.0 answered 140 and 172. But its median, cancelled ones included, was 1.2 s, and theirs 1.7 to 3.1 s.

**The cheaper sync** is only for a mirror's spool. A fixed 512 kB of zeros would have 600 quiet spools reserve 300 MB, so the zeros last for 32 syncs of the present size.
`fallocate` would not do, since the first write to such a block changes its extent. Reusing old segments would leave signed frames where zeros should be.

## Hiding the last 8 s of a vacuum: not built

A later design did: [only the map's half](only-the-maps-half.md).

| Design | Why not |
|---|---|
| Read further ahead | The plant wrote the vacuum's 17 MB of WAL in 2 s, and the disk is already at its limit from the first record. It gains nothing |
| Read the table when the sender sees a vacuum begin | The same 2 s of warning, and the table may not fit in memory |
| Skip the mark on pages that are not cached | The page then differs from the plant's in its flag and its LSN, which the page checks and the proof compare. Without the map's bit too, index-only scans stay slow until the next vacuum, which may never come |
| Queue the records, and apply them when the page is next read or the disk is idle | No restartpoint may pass a queued record, every later record and every reader of that page must apply it first, and the map's bit must wait too. A mistake gives wrong answers through index-only scans, and we have no way to show that there is none |

Autovacuum's cost limit keeps it near 40 MB/s, which replay now follows. Only an unthrottled vacuum on a plant that is faster than its mirror still shows.

## Wrong guesses, and what is left

- That replay's reads were the whole problem. Once they were cured, floods of writes and the mirror's own reads each still cost 3 to 7 s.
- That the readers' share was useless, since the first runs showed no gain. Replay read nothing in those.
- That the scrub mattered. Slowing it shows no gain on this disk. It stays for disks whose reads and writes share a budget.
- That replay's progress shows a busy disk to be alive. After a restart both stood still for 5 s, twice, so the device's count of completed writes now counts too. That last change was not run on these machines.
- **The miss in run 4337** is a flood: the kernel queued 80 to 170 MB at once, below its threshold, probably as a scan's reclaim met dirty pages. They were there because a vacuum had swept scattered index pages out of
  the buffers faster than 3,000 IOPS can write them. A ring of buffers for replay's vacuum records should prevent that. It was not tried.

## Readers that need no disk

Readers whose pages the kernel has cached are not slowed, and they hurt replay in another way. Eight trends and a report on 1.3 GB of old data made 2,000 queries a second, so they took about 700,000 buffers a second.
The clock sweep then passed 512 MB of buffers nearly as often as replay came back to a hot leaf, and evicted it. Replay's wait event was sampled every 4 ms, and the mirror had an uncapped loop device of its own.
The runs were of 22 s at 50 MB/s, in turn, at a load average of 58 to 81.

| A page that replay comes back to | Pages read again, MB/s | Pages written, MB/s | Write requests a second | Waits for the buffer table | p99, ms |
|---|---|---|---|---|---|
| Counts as one use, up to 3 | 33, 26, 43 | 90, 83, 101 | 4,892, 4,850, 5,373 | 22%, 19%, 23% | 684, 410, 663 |
| **Gets the highest count at once** | 8, 9 | 54, 50 | 1,844, 3,315 | 6%, 6% | 416, 137 |
| So does a leaf that has just been read | 7, 7 | 52, 48 | 3,474, 3,385 | 9%, 5% | 333, 241 |

The third row gained nothing, and was not kept. With no readers the device had about 1,500 requests a second, so such readers can still take it past 3,000. To keep readers from evicting dirty pages at all would need another clock sweep, for which PostgreSQL has no hook.

A vacuum of 1 GB on a plant with checksums, whose images pass through the buffers, made replay read nothing again in one run. So the ring for a vacuum's pages was not built.
