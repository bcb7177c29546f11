# Slots on standbys

## The problem

A physical slot does not reach a standby. With the default `wal_keep_size` of 0, a standby keeps only the WAL since its last restartpoint.
So we stopped the sender, switched four segments, made a checkpoint and switched over, and the mirror halted at a gap of five segments. `check` had only warned.
Two smaller faults had the same root. A promoted standby could have every unshipped byte, but no commit by which to prove it the same history. And to get an ordinary switchover past that,
the sender took a shutdown checkpoint for proof, though its time is only in seconds.

Three set-ups took the slot away even on the primary, or made a standby useless, and nothing warned: Patroni, `idle_replication_slot_timeout`, and a standby's own `pg_hba.conf`.

## Options

| Option | Outcome |
|---|---|
| Require `wal_keep_size` on each standby | It holds its whole size at all times, so nobody sets it to the slot's 50 GB. It remains the way out for a standby that the sender cannot reach |
| PostgreSQL's own synchronized slots | Only logical ones, from 17 on |
| Stream from each standby through a slot | A WAL sender and the whole log's traffic for each, and a frozen sender would hold up each one's shutdown |
| Temporary slots on standbys | They go just when they are needed |
| **Copy the primary's slot's position to each listed standby, in a brief session every 3 s** | Chosen. The same story now shows the row 3 s after the sender's start |

The position is read from the primary, and not from the sender's memory. So the code needs nothing of the stream, and serves a spare alike.

## What it took besides

- `pg_replication_slot_advance()` stops at the standby's replay position, which would lose the owner's mark. So a standby that lags gets a marked position in an earlier segment.
- A standby with no limit gets no slot. The primary's guard lets a slot stand while the sender runs, but nothing would watch a standby's after the sender had died.
- A standby that is down must raise no warning, since the old primary is down after each failover. But one that refuses the sender looks the same from outside, as libpq gives no SQLSTATE for a refusal.
  Counting streams from both ends tells them apart, and also finds standbys behind one address, unlisted ones, and those without `hot_standby`. A test for a forwarded address would have missed a floating one, and blamed a lone server in a container.
- Our first idea was to drop the slot of any address that left the list. A failed lookup of a name would then have dropped it too. Only the hosts of `primary.conninfo` count, and only at a start.

## Patroni

| Way to know that it spares the slot | Outcome |
|---|---|
| Make a slot, and see whether it is dropped | Patroni lists slots again only after it has changed one, so the trial passes for days |
| A custom setting as the operator's word | It proves nothing, and would cross to the mirrors |
| An entry under `slots` | Patroni 3.0 keeps that on the primary only, and drops it on replicas |
| **Read `ignore_slots` in `patroni.dynamic.json`** | Chosen. It needs a grant of `pg_read_file`, which the operator makes |

With Patroni 3.0.2 on three nodes, the sender was stopped for 160 MB of WAL and a switchover, and again for a crash of the leader. Neither left a gap.

## A slot that has let go of the last commit

WAL with no commit may not fill the slot, so the slot lets go of the last commit at three quarters of its limit. Its position then stood in for that commit, but only until the primary restarted.
To trust any slot with the sender's mark would be wrong: the sender may have moved it on a restored plant, and then have got an old disk back.
The position has too few spare bits for a digest. So the sender names a second, empty slot after the run that moves the first. That record is not copied to standbys, since nothing shows that they have that run's WAL.

## A sender that has lost both its disk and its slot

It backfilled only on a plant that had failed over, and took any other for a first installation. A first fix kept two exceptions, and each could still leave a gap in WAL that the plant had:

| Exception | Why it was made | Why it has gone |
|---|---|---|
| No backfill if the plant has only the new slot's segment | Nearly every first installation would get one, and the export for a rebuild then failed in one test | Mirrors can wait in that segment. The test had found a true fault: no node sees where a backfill comes among the runs, so one of an abandoned history counted as newer WAL |
| None after a gap on a plant that has never failed over | Mirrors wait before that WAL, so it is sent for nothing | They do not if the sender's disk is an old one, and the sender cannot tell |

So a sender now backfills all that the plant has, unless its own slot is there or it has found a fork. That costs a first installation one WAL segment, and a gap whatever `wal_keep_size` holds, both behind the live log.
Two pinned seeds of the simulator would take another course, so they run with that backfill dropped.

## What it costs

- Two logins on each standby, and one on the primary, every 3 s.
- The proof by a checkpoint is gone. A standby that is promoted with no shipped commit since its backup began is now a gap. That takes a failover within a second of the backup, or a sender with no heartbeat.
- A plant whose standby is neither listed nor covered by `wal_keep_size` gets a warning at its upgrade, even if that standby is only for reports. Nothing in SQL says that a standby will never be promoted.
