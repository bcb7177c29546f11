# What the plant has confirmed

## The problem

The sender took the plant's flush position for the end of its commits. It can be on either side of that end.

| Plant | What the released code did, in `test_pg_commits.py` |
|---|---|
| Its synchronous standby is away | The mirror showed a commit that still waited, which a failover would lose |
| `synchronous_commit = off`, `wal_writer_delay = 10s` | The mirror said `live` with none of 3 s of commits |

## Learning what a standby has

| Option | Verdict |
|---|---|
| `pg_stat_replication` | Its positions are hidden from an ordinary role, and we would have to redo PostgreSQL's rules for `FIRST` and `ANY` |
| The standby's slot | Any role may read it, but a standby need not have one |
| Watch the plant's commits become visible | A commit with `synchronous_commit = local` does that unconfirmed |
| A synchronous commit of our own | Chosen. It returns once all WAL before it is confirmed, by the plant's own rules |

Those that lost were weighed and not built. The source of 14 and 18 showed four traps in the winner:

- A commit waits only if its transaction wrote WAL, so the heartbeat's empty one would prove nothing. A logical decoding message is
  the only record we found that any role may write without leaving a dead row.
- A cancelled wait returns success, with a warning that may be translated or hidden by `client_min_messages`. We pin that setting, and go by
  the warning's source file.
- A waiting session never notices that its client has gone, and `statement_timeout` is switched off before a commit. A sender in a crash loop
  would use up the plant's connections. A `COMMIT` inside a `DO` block is still under the timeout, so the server ends the wait after 4 s. A standby
  that stays further behind gets [longer waits](bugs/a-slow-synchronous-standby-stops-shipping.md).
- Our commit is new WAL, which would call for another. The server does not say where it ended. But it takes 104 or 112 bytes and no record is under 24, so
  if the insert position moved by less than 128, all of that was ours.

## Plants with no standby

Reading `synchronous_standby_names` once a second would let a second of unconfirmed WAL out after a reload. Committing on every plant would cost
each of them flushes and transaction numbers. So all WAL waits for an answer, which without a standby is two reads: the positions, and then the setting.

A server that shuts down ends our session before it writes its last WAL. If it had no standby at the last answer, that WAL is let through.

Held WAL is not buffered. One message stays in libpq and the rest on the server, and the stream is left when the wait times out.

## The date

A reading of the insert position covers every commit that had returned when it was asked for. It becomes the beacon's date once that WAL may leave.
This replaced dating by the walsender's messages, which went on arriving however far the commits were ahead. A reading that waits for 0.3 s gets a
commit, which flushes it. On an idle plant the mirror's `lag_seconds` had a median of 0.4 over 45 s in all three of these:

| Plant | Bytes of WAL a second | Commits a second | Worst `lag_seconds` |
|---|---|---|---|
| Default | 43 | 1.0 | 0.70 |
| `wal_writer_delay = 10s` | 147 | 2.0 | 0.97 |
| A synchronous standby | 152 | 2.0 | 0.73 |

## What it costs

Medians of three runs of 40 s at peak, with `scripts/bench-lag --dir /dev/shm/lab --spool-mb 2048 --mirrors 1 --seconds 40 --seed 3302 --synchronous-standby`, before and after, in ms:

| Plant | p50 | p99 |
|---|---|---|
| No standby | 20.4, then 22.9 | 340.5, then 343.3 |
| A synchronous standby | 21.3, then 36.6 | 342.2, then 361.4 |

## A wrong guess

We expected a plant with slow disks to queue behind our flushes, and built a spacing of ten times the last commit's duration. With `fdatasync` slowed to
10 ms on both servers, one writer's mean commit took, on a busy machine:

| Writer | No sender | A commit of ours every 20 ms at most | The wider spacing |
|---|---|---|---|
| 3 ms between commits | 21.3 ms | 21.4 | 21.8 |
| Random pauses of 20 ms on average | 21.3 | 21.5 | 21.6 |

Probably ours follows the plant's through the two disks, and is never ahead of it. The wider spacing was taken out. Many writers on a slow disk were not measured.
`commit_delay` was tried first as the slow disk, and is no model of one: latecomers join the flush.

## When no session can be had

The stream now depends on SQL even more, and a plant can run out of `max_connections`. A connection with `replication=database` runs SQL and counts against
`max_wal_senders`. Using one always would also have made smart shutdowns simple, but would take one of the plant's ten for good. So it is only the fallback.
libpq gives no SQLSTATE for a refused connection, so every refusal is tried both ways.
