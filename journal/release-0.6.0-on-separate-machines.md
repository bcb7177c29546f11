# Release 0.6.0 on separate machines

## The questions

One machine can neither cap a disk nor cut its own power, and 200 real plants and mirrors fill it at a tenth of their load.

1. On a disk of 250 MiB/s and 3,000 IOPS, how long does each kind of restart close a mirror at 50 MB/s, beside 0.5.1 and a stock standby? Does the time depend on the plant's checkpoints? That takes a plant of 8 cores, and 4 cores for each mirror.
2. On that disk, what is p99 through a vacuum of cold pages, beyond memory, and with 14 historians? What do waypoints cost there?
3. How long after a power cut of 14 mirrors does their hub answer for all? How long does a crash take with a million hot leaves?
4. Does one sender now keep 200 real plants current at 110 MB/s, also in a flood? That takes 15 machines of 8 cores.

[Performance](../docs/performance.md) has the final figures. The runs found five faults that one machine had hidden, and this entry is mostly about those.

## Method

The machines were AMD EPYC virtual machines with PostgreSQL 15.20, and their hosts withheld up to 4.4 of 8 cores. TCP between two of them carried anything from 80 to 281 MB/s.
The cap releases requests every 100 ms in the order of their arrival. Three sets of machines ran side by side, each with a mirror of either release, so a row's runs are on different machines. The runs of a million leaves, and those 55 GB after a checkpoint, had one plant and three mirrors of each.

| Build | What it is | Used for |
|---|---|---|
| A | `1ac0df6b` | The faults below; 55 GB after a checkpoint (seed 14); the power cuts of 14 mirrors (37 to 39); first copies (21 to 23) |
| B | A, with a sync for each 16 MB | Restarts (15 to 17), beyond memory (24 to 26), vacuums (51 to 62) and costs (71 to 73) |
| C | B, with the changes to logins' deadlines and to turns | 200 historians (180 to 183, 240 and 241) |
| D | C, with stripes | A million leaves (42) and 14 historians (81 to 83), on the mirrors |
| E | D, with a line for the logins that WAL waits for | 200 historians (260 to 262, and 280 to 282) |

- 0.5.1's crashes, stops, kills and updates, and the stock standby's crashes, are from seeds 11 to 13. The update went from 15.20 to 15.18.
- A plant could not keep 30 minutes of WAL, so a script removed the segments that all slots had passed. Its checkpoints were 30 minutes apart, but the mirrors' restartpoint was only 55 GB back, where 83 were planned. The sender's regular base copies make checkpoints too, which is the likely cause.
- A power cut reached only a loop device of 8 GB on the capped disk, on which a sync takes 8 to 10 requests. The other events used the disk itself.
- The million leaves were those of an index on `(tag int, pad bytea)` with 16 million rows of 234 bytes, of which 64 were random, and `fillfactor = 52`. Six sessions inserted 300,000 random tags a second, and each server had 12 GB of buffers.
- Every commit was checked on every mirror, and none of pgdiode's was wrong. Tables were compared at the end, but not in seeds 11, 13, 41 and 170, nor in runs that were broken off. A vacuum's table was compared by its count and sum.
- In seed 11 the stock standby showed a commit, crashed, and reopened without it. In 11 and 13 it then filled its disk of 24 GB.

## 1. A waypoint flooded the disk

Beyond memory, build A was five times worse than 0.5.1. The checkpointer wrote 200 MB of cold pages into the page cache within a second, and only then synced them piece by piece.
With 4 GB of memory that passes the kernel's threshold, so the kernel queued them all. In those seconds the device made 3,000 writes and no flush, and the spool's sync waited.

| p99, ms | A | With a sync for each 16 MB | 0.5.1 beside either |
|---|---|---|---|
| Alone | 1,456, 2,005, 1,604 | 333, 327, 367 | 317 to 359 |
| With 8 trends and a report | 2,024, 1,865, 1,848 | 345, 373, 385 | 327 to 1,019 |

A stop waits for the sync that is under way, so it gained too: 1.3 to 3.2 s in six events before, and 1.1 to 2.1 in nine after. The same commit puts the `syncfs` that a start owes after the paced syncs, whose own gain was not separated.
With A, 14 historians at 67 MB/s had 509, 1,315 and 846 ms, beside 484, 814 and 407. The later runs had less load and calmer hosts, so they show no gain.

## 2. A million leaves took a request each

Restoring 8 GB in the journal's order passed the kernel's threshold when a third of the pages were there, so no two were neighbours. It wrote 25 MB/s for 330 s.

| Design | Putting pages back, s | Closed, s | Current, s |
|---|---|---|---|
| The journal's order | 330, 331, 331 | 421, 413, 432 | Not timed, since the load had ended |
| **Passes over stripes of 8 MB, with a sync after each** | 103, 80, not logged | 192, 152, 86 | 260, 199, 129 |
| 0.5.1, 12 GB after the checkpoint | | 96, 100, 116 | 116, 122, not timed |

**The target of 60 s is missed, and so soon after a checkpoint 0.5.1 is faster.** The disk's limit is 31 s. Each pass unpacks the whole journal on one core, which took 15 s on the slowest machine. Replaying 2.5 GB of random inserts took another minute.
Sorting late images as they are taken would spare the passes only for those. Neither that nor unpacking on several cores was tried.

## 3. Logins timed out in our own line

With 200 remote plants, build A never came up: after three minutes 150 were still `stale`, where 0.5.1 had all `live` in 55 to 57 s. Each plant is asked once a second whether it is still the primary, and 200 such logins alone fill the two places for proving passwords.
At a start about 1,000 logins stood in that line, each three times, and those that waited too long counted as unanswered. They were still seen through, and were tried again.

- The wait for a turn no longer counts against the server.
- A login takes one turn, for the proof alone. Its last step used to wait while the session's 3 s of idle time ran.
- Only the first in a line looks at the time. All used to, 40 times a second.

That ended the timeouts, but we had guessed wrong that it would be enough: 134 plants still shipped nothing after two minutes.

## 4. A turn ended before its login did

The live log and a backfill take turns of 0.5 s, and each change logs in to read the slot. The turn's time ran from before that login, so with a login of over 0.5 s each turn ended at its first message.
The backfills then never ended, and their logins kept the line long. One plant on a slow network could have met this too. A turn now runs from its first event, and all were `live` after 62 to 110 s.

It has a cost. The sender's peak at that start rose from 759 MB to 1.3 GB, and fell to 627 MB afterwards. A sampled heap profile found at most 400 MB in use, with the backfills' cutters as the largest item, but it may have missed the peak.
About 44 of the 200 first copies were also broken off once, and tried again by themselves. We suspect that their readers were waiting for a login, and did not trace it.

## 5. A backfill stalled the busiest plant

With spools of 256 MB, a flood evicts WAL of the busiest historian before it has had repair, so the sender backfills it. Each change of turn then stood in the line for logins, and the live log stood still meanwhile.
With C that historian had a p99 of 9.7 and 10.4 s in a flood, and fell a minute behind in the next run. The logins that WAL waits for now have a line of their own.

With E the flood's worst p99 was 2.2 s where it hit, and 2.7 s elsewhere, where C had 0.4 to 0.5 s. That is one run, and it does not show whether a backfill took place. So this change's gain is likely, but not proven.

## What still misses

- **200 historians at 122 to 125 MB/s** had one spell of 2 to 4 s in each of three runs, 20 to 28 s in. In the one that we looked at, all primaries' machines had been busier just before, the mirrors' were busier meanwhile, and the sender's had a core to spare.
  The link was already 80% full with waves and repair. We suspect a flood of WAL from all plants at once, as from autovacuum, but did not record the rate by the second.
- **A lost run.** In run 170 the network to the receiver carried 92 MB/s, so the test diode dropped 2 million packets. Eight minutes later the busiest historian still had 46 MB of holes, while all 199 others were `live`.
- **A vacuum with checksums** logs 355 MB/s, and the disk takes 262.
- **Freezing** is slower than in 0.5.1, at 6 s for 2 GB against 4. Waypoints take an image of each such page, and their syncs may write what 0.5.1 left in memory. That was not separated.
- **A mirror that had been off for over two minutes**, and then lost power again while catching up, was closed for 46 to 71 s (seeds 11 to 13). It was not traced.
