# A slot keeps WAL that has had no repair

## The problem

The link cannot send a flood twice, so a spool that the flood turns over evicts WAL that was sent only once. A cut of 1 s then left a gap, though the plant's slot had room for all of it.

The sender made new WAL [wait for the last repair](bugs/a-backlog-evicted-wal-that-had-no-repair.md) of what it pushed out. That [halved the link](bugs/a-full-spool-halved-the-link.md) under a steady load, so it applied only while `PlantLoad` judged the plant calm.
That judge had five constants, and still left two faults: the gap in a flood that goes on, and a growing lag with a spool that holds under 4 s of the log.

## Options

| Option | Outcome |
|---|---|
| Always wait for repair | Lag grew by 0.4 s each second on a link of 1.8 times the log |
| Wait while the plant is calm | The two faults above |
| Keep that, and send again only what a busy plant evicts | Not built. It would have left two mechanisms, and the lag |
| **Never wait. Hold a slot at the oldest WAL that has had no repair, and backfill what is evicted** | Chosen |

## What it took

The simulator's cases have a sender and a receiver of the same small quota, no packing, and a cut of 1 s.

| Step | 250 MB through 64 MB, at 100 Mbit/s | 40 MB through 16 MB, at 800 Mbit/s |
|---|---|---|
| The backfill as it was: an eighth of the quota at a time, each segment until a visit at 2 s | Not healed in 150 s | Not healed in 30 s |
| One visit at once, and three eighths of a small quota | Healed, but the mirror halted and resumed at each segment | Healed |
| A mirror counts a backfill's WAL as repairable, whatever receivers have evicted of the live run | Healed with no halt | Healed |

We had expected the corporate side to need no change. But a full receiver evicts live WAL from beyond the hole, and a mirror took that to mean that nothing before it could come back.
A mirror also kept the least that it had heard of each run, and this backfill grows. So the live run's beacons claim that WAL too, and a mirror takes a backfill's latest claim.

While a backfill is under way, every evicted segment joins it, repaired or not, since a receiver at a hole may have dropped it. That stops once the backfill has caught up, or a busy plant's would never end.

With no waiting, a log of 28 MB/s through spools of 64 MB stays within 1 s, which it did not before.

## What it costs

- A flood that turns the spool over is sent twice even if nothing was lost. So it was before, on a calm plant.
- A plant that always writes over about two fifths of the link keeps half of the limit on its disk (computed).
- What is sent again takes room in the spool, so for a while after a flood a shorter cut outlasts it. One test that wrote on in a cut until the slot had moved met that, and now waits for the backfill first.
- While old WAL is being read, the live log can wait 0.5 s, and blends wait for the backfill's visits.
- With `prepare`'s defaults and a packing of 7, the spool holds 70 GB of WAL and the slot 25 GB. So the gain is for small spools, and for WAL that does not pack.

## The tests that make a gap

On real processes it healed the cut in a flood that goes on, and a spool of 16 MB kept up with 8 MB/s.
But many tests make a gap on purpose, by writing more than a small spool holds during a cut. The sender now sends that WAL again, so whether a gap was left depended on timing.
Five of about 410 end-to-end tests failed and one hung, and commit 66819153 took the design back for a while.

| How a test outlasts the spool | Outcome |
|---|---|
| Write at once, and wait for the backfill's end | Not built. The spool may then hold the start of the gap again |
| Wait until the slot has let go of the gap's start, write the rest, and wait for the backfill's end | 2 of 124 tests failed. Receivers held WAL twice, so a gap did not grow as planned. The other had found a true fault, below |
| **Write 12 MB at a time, and wait each time until the slot has let go** (`outlast` in `tests/e2e/story.py`) | Chosen. No backfill begins. It takes about 5 s for each WAL segment |

The test that hung imported a gap in parts, at a full receiver. To make room, the receiver evicts what precedes the import, but it stopped at the first candidate that did not.
That was the backfill beyond the gap, which is older than the import and is not the current run. So the same part was asked for again and again. It now passes over such WAL.

## One slot or two

The first version held the sender's own slot, at up to 7/16 of its limit. That took from the room that the slot has for a sender that is down.
A plant wrote 7 MB/s steadily on 100 Mbit/s, with a spool of 96 MB and a slot limit of 400 MB. The sender then stopped while the plant wrote 270 MB.

| Design | The sender's own slot before the stop | Afterwards |
|---|---|---|
| 0.5.1, which holds nothing on a busy plant | 70 MB | It healed |
| One slot | 182 MB | The slot was lost, and the mirror halted at a gap |
| **A second slot for repair** | 73 MB, and 201 MB in the second | Only the second was lost, and it healed |

Each figure is of one run. These were not built:

| Option | Why not |
|---|---|
| Let go at a clean stop | It does nothing for a crash |
| Hold less, or nothing | It brings back the first loss |
| A temporary second slot | It could never be left behind. But no slot can be made in the past, so each reconnection would give the WAL up, and so would the restart by which an operator raises the quota. It also needs a session that stays open |
| Hold the sender's own slot where the plant has no free one | That is the same trade for those plants, and a second mechanism. They get the warning about the quota |
| A second slot on each standby too | It would cost each a slot, for a failover that follows a cut in a flood |

The second slot is made as a copy of the first, so the first waits for that one login. Every other step runs beside the stream, at most once a second.
It leaves two slots free, since the record of [who moves a crowded slot](slots-on-standbys.md) must not go short for it. Patroni must be told to ignore it too.

Our first version had a sender with an empty disk backfill all of the plant's WAL if it found the second slot. It then seemed to hold older WAL than its spare, and did not give way. It now takes only the WAL between the two slots.
