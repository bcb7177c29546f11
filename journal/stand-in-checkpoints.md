# Stand-in checkpoints

## The problem

A standby can restart only at a checkpoint of its primary. At peak, 0.3.0 was away for 20 to 33 s after a clean stop and 51 to 72 s after a kill, and the time grew with the plant's
checkpoint interval. Every monthly update of PostgreSQL restarts every mirror.

## The options

| Option | Verdict |
|---|---|
| A made-up checkpoint in `pg_control`, at the plant's last record of running transactions | Prototyped on PostgreSQL 15: 1.5 to 5.3 s after a stop and 7.4 to 8.3 s after a kill, against 10 to 12 and 16 to 21. Rejected, for the reasons below |
| The same every 15 s | Prototyped. It covers crashes too, but wrote up to 11 MB/s more, and no page images follow such a checkpoint |
| Replay from the plant's checkpoint, and skip the records that change pages | Not built. Unpacking and decoding 15 GB would still take about 30 s |
| **A side file with the startup process's state at its last record, and a jump of the WAL reader** | Chosen |

The first prototype gave a wrong answer: PostgreSQL overwrites `nextXid` in `pg_control` at each later checkpoint, and a start from that took a running transaction for aborted.
Reading the source showed more against it:

- From 17 on, `PerformWalRecovery()` refuses a redo point whose record is not `XLOG_CHECKPOINT_REDO`.
- A spread checkpoint is usually under way at the stop, with a redo point before the made-up one. PostgreSQL would skip its restartpoint, so a crash would replay a whole interval more.
- Siblings' copies, repair, patches, retention and the proof all read the redo point, and each would need the real one. After a crash, `pg_control` would have to be rewritten.
- The record is up to 15 s old, and is useless while a transaction has a lock or over 64 subtransactions.

All of these came from two choices: writing the stand-in into `pg_control`, and placing it before the point of the stop. Without them, the fallback after a crash is no code at all.
The price is the list of running transactions and locks, which the extension must save itself, and an undo log in the page map, which runs ahead of replay.

## Measurements

All are from `scripts/bench-restarts` at 50 MB/s, with 0.4.0 on a second mirror of the same lab. The machine was shared, at load averages of 50 to 550 on 32 cores.
[Performance](../docs/performance.md#restarts) has the final runs. These single runs show what each change gains by itself, in seconds closed:

| Build | Event | Files | WAL since the restartpoint | 0.4.0 | That build |
|---|---|---|---|---|---|
| Stand-in, with no flush before the stop | Stop | Disk | 2.0 GB | 16.2 | 5.6 |
| And with that flush | Stop | Disk | 2.0 GB | 14.7 | 2.1 |
| The same | Stop | Memory | 2.5 GB | 14.1 | 1.5 |
| The same | `kill -9` | Memory | 2.5 GB | 20.5 | 4.0 |
| Files checked before replay | Power cut | Memory | 2.5 GB | 23.2 | 23.7 |
| Files checked beside replay | Power cut | Memory | 2.0 GB | 18.2 | 13.5 |
| Files checked before replay | Crash of PostgreSQL | Memory | 2.6 GB | 14.1 | 21.7 |
| Files checked beside replay | Crash of PostgreSQL | Memory | 2.0 GB | 11.4 | 13.1 |

## What went wrong on the way

- **A wrong answer.** The mirror still wrote `pg_twophase` as of the redo point. The prepared transaction was in the running list, so all was well until the plant restarted. Replay then forgot it, and a hint hid its row.
  The test of open transactions found it on 16 and 17. On 15 it passed by a race, which the test now excludes. A soak of 54 events had missed it.
- The counters were first restored when `StartupXLOG()` removes the catalogs' cache. PostgreSQL 14 does that before it reads its checkpoint's counters, and so overwrote ours.
  The soak missed that too, presumably because the next records put the counters right. It now has silences of the plant, and the extension checks the order.
- The first plan was to send the reader to the end of the last record. PostgreSQL 14 keeps its replay position in a private variable, and would not have opened until the plant wrote again. Reading the last record once more solves that for all versions.
- The soak found a rebuild that had nothing to do with stand-ins. The first save of a page map after a load reused blocks that the root on the disk still led to, so a kill in that save damaged it.
- The check beside replay at first gained nothing, because it was not used while the feed still awaited lost WAL, which it reports at every start. The condition was needless, since a finding only leads to a start that checks first.
- The soak does detect a broken stand-in: without the overflowed subtransactions, it reported wrong answers within 54 events.

## A crash, with the files in memory

After a crash of PostgreSQL alone, 0.4.0 already began to replay at once, and replay is all of the time: 9 s for 2.3 GB, and then the WAL that came meanwhile.
Three quarters of that needs faster replay or a later starting point. A later one costs page writes in steady state, which are to stay within 2%.
Three runs took 1.0, 1.06 and 1.29 times as long as 0.4.0. The slowest is not explained.

## On ordinary disks

The runs above shared one uncapped disk, or ran in memory. Do the targets hold when each mirror has a disk of 250 MiB/s and 3,000 IOPS, and checkpoints are 5 minutes apart?
Only separate machines can be capped so. It takes one for the plant, one for the receiver, and one for each of five events and two builds.

These figures are of `d9bcd49c`. Each mirror had a virtual machine of 4 cores and 16 GB, with a disk of 250 MiB/s and 3,000 IOPS, and all followed one plant at 50 MB/s that kept 120 s of readings.
The machines' processors differed by up to a quarter in a short test. Checkpoints were immediate and 5 minutes apart. Each event came 270 s after one, with 13.7 GB of WAL since the restartpoint.
The builds changed machines in the second run. Its update installed the release that was already there, so nothing restarted. In the third run, the attempt below took three of 0.4.0's machines.

| Seconds closed | Target | Measured | 0.4.0 |
|---|---|---|---|
| A stop and a start | 3 | **3.9, 3.8, 3.6** | 161, 214, – |
| An update of PostgreSQL, from 15.18 to 15.20 | 3 | **7.0**, –, **6.2** | 134, –, – |
| `kill -9` of pgdiode | 10 | **21.8, 23.4, 22.4** | 230, 169, – |
| A crash of PostgreSQL | 0.75 of 0.4.0's | **145, 128, 160** (0.86, 0.77, 0.78) | 169, 165, 206 |
| A power cut: all processes are killed, and their files leave the page cache | 0.75 of 0.4.0's | 134, 128, 140 (0.59, 0.59, 0.52) | 229, 216, 268 |

A dash is a run that lacks that measurement. In the first run the plant's disk filled 96 s after the event, so its longer times are too short for both builds.
In steady state the standby wrote at most 0.3% more bytes of pages than that of 0.4.0, against a target of 2%. The mirror's disk as a whole got **9%** more: 18.9 and 18.0 GB in 270 s, against 17.4 and 16.6.
The cause of that 9% was not isolated. The sync before each commit is shown, and the shorter rests of write-back, are candidates.

So the runs above flattered the design. The logs show where the time goes:

| Event | Where the time goes | Limit |
|---|---|---|
| Stop | The flush takes 8 to 10 s while readers are served, but the mirror has already stopped pulling WAL. The restart takes 1 s, and catching up 2.5 to 3.1 s | The restart's 1 s |
| Update | Replay goes on during the flush, so the shutdown still takes 3.8 s. The start takes 0.5 s, and catching up 1.9 to 2.7 s | The same |
| Kill | About 14 s pass before the check of files. They include the wait for the orphaned standby's flush. The check reads 3 to 4 GB in 2 to 3 s, and catching up takes 5 to 7 s | 4 s, to write 1 GB of buffers |
| Crash | In the second run: 3 s until redo starts, 92 s to replay the WAL again, and 33 s for what came meanwhile. 0.4.0 took 4, 128 and 34 s | 55 s: 13.7 GB at fast replay's best 300 MB/s, less the 50 MB/s that keep coming |

After a crash, 0.4.0's startup process used a whole core. This build's used 39 to 95% of one, and was also seen waiting for a lock or the disk.
The background writer writes 15 GB of pages again, which would take the disk about a minute by itself. Nothing was tried for this row.

### What failed

`ececd625`, on the branch `tried/restarts`, has three changes. It ran once, and was not kept.

| Change | Event | With it | Without | Why it lost |
|---|---|---|---|---|
| Pull and replay WAL during the flush before a stop | Stop | 4.4 | 3.6 | Catching up fell to 1.1 s, but the shutdown grew from 0.06 to 2.8 s |
| Wait 30 s for the flush, in place of 10 | Update | 6.6 | 6.2 | The shutdown still took 4.5 s. Presumably each tag's newest index page is dirty again after any pass |
| Save the page map after 512 MB of WAL, however long the last save took | Kill | 20.8 | 22.4 | The guess was that the 14 s go to tracing WAL since an old save. They hardly changed, and are not explained |

The likelier cause is the orphan's flush, since the same flush takes 8 to 10 s before a stop. It was not timed by itself.
