# The slot keeps WAL that has had no repair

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
| **Never wait. Hold the slot at the oldest WAL that has had no repair, and backfill what is evicted** | Chosen |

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
- A plant that always writes over about two fifths of the link keeps its slot at 7/16 of the limit (computed). That much less is left for an outage of the sender.
- What is sent again takes room in the spool, so for a while after a flood a shorter cut outlasts it. One test that wrote on in a cut until the slot had moved met that, and now waits for the backfill first.
- While old WAL is being read, the live log can wait 0.5 s, and blends wait for the backfill's visits.
- With `prepare`'s defaults and a packing of 7, the spool holds 70 GB of WAL and the slot 22 GB. So the gain is for small spools, and for WAL that does not pack.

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

## What a trial found

The hold takes from the room that the slot has for a sender that is down. A plant wrote 7 MB/s steadily on 100 Mbit/s, with a spool of 96 MB and a slot limit of 400 MB. The slot held 182 MB, where that of 0.5.1 held 70.
The sender then stopped while the plant wrote 270 MB. 0.5.1 healed, and this design lost the slot, with no warning beforehand. So it trades one loss for another, and the README lists the new one.
Letting go at a clean stop would cure that case, but not a crash. Holding less would bring back part of the first loss. Neither has been built.
