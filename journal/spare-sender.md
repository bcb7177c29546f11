# A spare sender, and a second fibre

## The problem

When the sender's machine died, no mirror moved until somebody acted. A replacement with an empty disk then sent a base copy, and could not repair
what the first had sent. Two senders that simply both work are two plants to every receiver, and send twice the budget.

## Who works

Only the plant's database is seen by both, so it decides. We weighed four ways, and built the last.

| Way | Why not |
|---|---|
| One shared slot: whoever has it works | The spare cannot stream, so it has no spool to repair from. A frozen holder keeps the slot for 10 s |
| An advisory lock | Any plant user can take it and stop both senders. It is per database, and carries no word on what was sent |
| A temporary slot as the lock | To make or drop one waits for the plant's disk, just when a takeover is due |
| The `application_name` of a WAL sender that never streams | It writes nothing, needs REPLICATION, and holds up no smart shutdown. `idle_session_timeout` takes it down |

A notice has 25 bytes: a place in the line, how far the log was sent, and the last base copy. Places only move back, so "I was first at two readings
0.5 s apart" proves that every other lease has run out. No clocks are compared. The price is that wait of 0.5 s even after a kill, because a
session that has ended does not prove that its sender has.

A sender with no lease cannot tell a dead primary from a cut cable, and must still say `plant_down`. It gets 1% of the link, and the one that works gets 98%.

## What the spare holds

Blends XOR ranges of a run's symbols, so they help only a receiver that holds most of that run. Repair of the first sender's own symbols would need a
copy of its spool, and so a channel and a key between the two. We kept the senders apart: the spare packs the WAL itself and runs its whole schedule
muted. Its frames are repaired by plain visits, and kept out of blends, where each would spoil a blend for hours. That costs a second stream on the plant and
0.5 core on the spare at peak. It also leaves the weak spot: a long outage at peak, just before a takeover, heals at 3% of the link. That was not measured.

A run must speak in one term only. One that spoke before and after another overlaps it by the clock, and is rightly called a second plant.

## Taking over

All figures here are the longest wait of a commit in `scripts/bench-lag`, at peak, with the whole lab on one 8-core virtual machine.

| | Reconnect and read again, `f25c74e` | Sign the spool's frames again |
|---|---|---|
| The sender freezes (seed 2301, twice in a run) | 3,264 and 3,347 ms | 1,824 and 1,759 ms |
| The only sender is killed and started at once (seed 2303, no bursts) | 1,426 ms | 1,046 ms |

We first made a takeover a restart, since that needed no new code, and guessed 0.2 s for it. It took 1.3 s. The new run began 2.3 s of WAL back, all of that was packed again,
and no beacon may name a run until the stream has passed the furthest frame. The frames were in the spool all along. A restart now reads only the digest's two segments again, and a spare reads nothing.
Each frame's old signature is checked first, so the disk cannot get one for WAL of its choosing.

A restart misses its target of 0.3 s. The process starts in 0.06 s, connects by 0.14 s and has proved the log by 0.3 to 0.4 s. Receivers then wait until the old run has been silent for 0.5 s,
and beacons come every 0.2 s. That wait is what tells a restart from a clone with the primary's memory during a burst of 0.3 s, so we left it. A faster first few beacons would also
shorten the ten for which a new life must be heard alone. A signed farewell would spare a clean restart the wait, and was not built.

## Stalls during a base copy

Under ThreadSanitizer on a crowded machine, two senders took the work from each other every five seconds, and each began the first copy again. A sender gives way when its stream has been silent
for 1.1 s while the other's has not. A copy can take hours, so one such stall an hour is enough to keep it from ever ending.

To repeat it, we stopped the working sender's walsender for 1.5 s after every 6 s, during a copy that needs about 12 s. In 106 s the pair began 14 copies and finished none.

| Option | Verdict |
|---|---|
| Never give way for a silence during a copy | A frozen stream would cost the live mirrors 10 s in place of 1.6 s, during every copy |
| Let the spare go on with the other's copy | It does not hold that copy, and cannot repair it |
| Give up one copy for a short silence, and then wait 10 s | Chosen. One fault costs what it did, and a pair loses two copies at most. After 10 s a sender gives its stream up anyway |

A sender whose whole process stands still for 1.5 s loses its place on the plant's roster, and its copy with it, every time. The other cannot tell that from a loss of power.

## Two fibres

A transmitter for each fibre could use unequal rates, and send different repair on each. It would also double the sender's coding, and a slow fibre could not carry the log alone anyway.
So both get the same packets, and a receiver has a replay window and a meter for each.

## What the simulator found

- Waves that were booked while muted left after the takeover, ahead of the frames that receivers needed. 17 of the first 40 seeds failed on it, while every end-to-end test passed.
- With two replay windows, each repair symbol came twice. A range keeps only a few more symbols than it has, so it filled with twins, and 594 solves failed in seed 20.
  We had assumed that the reassembler knew a symbol by its number. It does so only for live frames.

## Two fibres miss their target at peak

p99 was 159 to 648 ms against 80, on a machine with 7 of 8 cores busy, and mostly in checkpoints. We tried to split the lab over two virtual machines. The network between them then lost
another 5 to 10% of each fibre's packets at 1 Gbit/s, and p99 was 2,872 ms (seed 2501). So that measured the network, and both fibres have no figure yet from separate machines.
With one cut, the same split gave 331, 331 and 324 ms. At 20 MB/s on one machine, the second fibre by itself took p99 from 280 ms to between 20 and 60.

## A spare that repairs

Only the sender that worked sent repair. So a first copy that was lost before a takeover waited ten minutes or more for its repeat. And WAL that only the spare held
waited until the other gave the work back, which it does not during a copy or for ten minutes after one. The plan was that each sender repairs its own spool in a fixed share of the link, and that the giving back goes.

| Option | Verdict |
|---|---|
| The spare repairs all of its spool | Its frames are not the other's, so receivers would store all of a quiet plant's WAL twice, at every site with a spare |
| It repairs what the other says that it lacks | The notice has no bit left, and a sender of 0.5.1 must still read it |
| A share of 25%, as after a takeover | The sender that works would lose a quarter of the link for good, for a case that needs three faults |
| A share that the other grants while it has room | A second lease, and again no bit for it |
| The 1% that was already kept free for a sender with no lease, for what the spare did not see the other send | Chosen. It costs the other sender nothing, and changes no format |

None but the last was built. At 1% of the standard link, visits carry 0.8 MB/s, and the log at peak is 7. So the share heals a short cut or a small copy, but never a long outage at peak.
The giving back heals that with all of the link, so we kept it, against the plan. The repeat of a copy stays too, but it now keeps to the copy hours while the other sender is there to repair its own.
The sender that works cannot tell whether that one has come back with an empty disk, and then a lost copy waits for those hours.

The simulator found one fault, in 1 of the first 400 seeds with a spare. A sender that had just started sent a packet in its trickle, became the spare, and sent another at once in its share, which overran the link's rate.
A unit test found another: the spare's muted frames filled its pacer, and left its repair under half of the share. That repair now goes first.
Making the copy repairable also showed that a spare forgot the passes of its own last copy, and so dropped all but the last of them.

The price is that a spare which restarts sends its older spool once more, and receivers store that beside the other's frames. A takeover already did so, 25 times as fast.
