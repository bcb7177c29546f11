# The oldest WAL first, and a cheaper sender

## The problem

With 200 real historians on a sender of 8 cores, all autovacuums at once took the WAL to 439 MB/s, of which the sender packed 250. Each thread got an equal share, so the busiest historian paid 4.6 s.
The sender also took 4 cores for 123 MB/s, where the limit is about 1.

These were its cores on that machine at about 115 MB/s, in single runs. The hosts withheld one to two of the eight.

| | Before | With the three lines, the blocks, the futex hash and cheaper logins |
|---|---|---|
| Tasks: surveys of the plants, logins, repair, beacons and syncs | 1.4 | 1.5 to 1.7 |
| The logs' threads, with the packers | 1.6 | 1.35 to 1.5 |
| The link's thread | 0.5 | 0.4 to 0.5 |

Packing is a third to a half of the logs' part. The rest is SHA-256, signing, the spool, the question to the plant, and wake-ups, which are dear in a virtual machine. `malloc()` is 17% of the whole process, most of it for the surveys.

## What each change gains

The local runs shared their machine, which had a load of 60 to 140 on 32 cores. The sender got 1.5 to 2 cores there.

| Change | Without | With | Method |
|---|---|---|---|
| Frames wait in three lines, one of them by age: the slowest cut, ms | 3,523, 461, 1,794 | 1,944, 652, 825 | `bench-crowd --wal-mb-s 70 --seconds 12 --checkpoint-s 1` on 8 shared cores, alternating. The second pair had no shortage |
| A cutter keeps no buffer between frames: the sender's MB | 430, 402, 486 | 412, 268, 337 | The same runs, so not by itself |
| A column gets its own zstd block from 500 packed bytes on, and not 200: MB/s for frames of 60 kB | 215, 218, 226 | 373, 366, 375 | One thread, with the packer's check, alternating. An earlier pair gave 204 and 285. Those frames are 1.7% larger. From 120 kB on, size and speed hardly change |
| 4,096 slots in the futex hash, where Linux 6.17 gives four for each core: `futex_wake()` and its lock, as part of the machine | 3.1% | Under 0.4% | One profile each on the 8 cores. There were also half as many threads |
| The check trusts zstd: MB/s for frames of 60 kB | 373, 366, 375 | 427, 310, 424 | As for the blocks. The packed bytes are the same |
| The same, for a vacuum's frames of 256 kB | 538, 464, 498 | 691, 703, 713 | The same |
| The oldest logs move to threads with three times the share: the part of a core that a thread gets while it is ready to run | 3.2% | 9% | Ordinary and urgent threads in one run of 200 real plants, on 1.8 cores. The machine was too busy to show what lag gains |

**The order alone was not enough.** On the 8 cores the busiest still fell 9 s behind at 123 MB/s, with no flood. Between 15 and 35 tasks were ready to run, so each thread got a tenth of a core.
The busiest log needs about a seventh for what no packer can do for it. 
We first lowered the priority of all tasks, to a sixth. That starved repair: 11 historians had not healed 40 s after a cut of 2 s, and mirrors were `stale` while their monitors waited.
So logs and tasks keep equal shares, and only three logs and the packers get more. A thread cannot raise its own priority again, so a log's loop moves to another thread.
On a machine that other programs share without control groups, the sender's ordinary threads now also give way to those.

## The three lines

- **By age** alone, five plants that return with hours of backlog would hold up all the others until they were done. So a log that is 2 s behind stands in a line of its own.
- **A quiet log** is one within its equal part of 64 MB/s. The size of a frame says too little, since a quiet plant's commit can have 60 kB.
- **The age is interpolated.** A log that is behind asks its plant only every 550 ms, and would look young just after each answer.
- **A place lapses after 25 ms**, since its holder may have lost its core. That first let dozens of 1 MB frames be packed at once on a busy machine, and 24 backlogs took 577 MB. Large frames now have a hard limit too.

## Not taken

These are MB/s and ratios for real WAL in frames of 256 kB: steady inserts, and a vacuum's page images. Each is one run on one thread.

| Option | Steady | Vacuum | Why not |
|---|---|---|---|
| As it was | 307, 8.7 | 445, 8.3 | |
| zstd alone when CPU is short | 308, 3.4 | 385, 4.6 | It is no faster, and each packed byte crosses the link about seven times |
| zstd with longer steps, longer matches or a smaller table | 310 to 321, 8.4 to 8.7 | 422 to 475, 8.1 to 8.3 | Within the noise |
| A sample of 64 rows for each column, and not 256 | 318, 8.6 | 498, 8.3 | Little |
| No check by unpacking | 446, 8.7 | 659, 8.3 | It would have saved about 6% of the sender. But a frame that unpacks wrongly stops every mirror for good, so only zstd's part was left out |

We had expected a vacuum's images to be the dear part. They pack faster than inserts do.

## What stands in the way

The targets for lag were not met in any run before the urgent threads. The worst historian's p99 was 6.7 s with the vacuums and 5.7 s without, and all others stayed under 2.6 s. That machine was full once the sender took 4 cores.

The logs cost 12 to 13 core-seconds for each GB on that machine, where the roofline has 3.4. The 200 plants make about 1,400 frames a second, and each has a question, a signature, a write and several wake-ups.
Fewer frames would cost lag that the target of 0.4 s does not have. One thread for many logs would save the wake-ups, and is a redesign.
