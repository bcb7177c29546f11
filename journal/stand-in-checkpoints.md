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

## What is still missed

After a crash of PostgreSQL alone, 0.4.0 already began to replay at once, and replay is all of the time: 9 s for 2.3 GB, and then the WAL that came meanwhile.
Three quarters of that needs faster replay or a later starting point. A later one costs page writes in steady state, which are to stay within 2%.
Three runs took 1.0, 1.06 and 1.29 times as long as 0.4.0. The slowest is not explained.
