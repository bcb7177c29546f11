# Spools that hold only seconds of the link

## The problem

With 64 MB on both sides, a plant that wrote 28 MB/s of noise for 5 s left a gap in 3 of 3 runs, on a link of 800 Mbit/s with 2% of loss and no burst.
0.3.0 had none. The sender shipped nothing for 1.5 s while the link was idle, and then released the backlog at full speed. There were two faults.

**The stall.** A segment waits for a visit at an age of 2 s, whose waves take 1.6 s more. The spool was full after 2.1 s. The rule that lifts the wait for a busy plant
looked only at the link, and took 4.4 s to call that load busy.

**The flood.** A backlog takes the cheapest waves: six, of which a receiver needs five. So no frame is whole for 1.3 s, and the link carries about 100 MB of log in that time.
A receiver of 64 MB cannot hold that. It dropped half-built frames, with no loss on the link at all. This fault is older than the wait: any backlog would do.

## Options

`SmallSpoolsScenarioTest` runs both cases in the simulator: the steady load, in which no commit may wait a second, and a flood of 200 MB through a burst.

| Change | Steady load | Flood |
|---|---|---|
| None | Commits wait over 1 s from the 60th MB | A gap of 131 MB |
| A window of half the quota, and no more waves than fit in it | The same | Crosses |
| That, and no wait while the plant writes a quota in 10 s | Passes | Crosses |

With both, the case on real processes had no gap in 3 of 3 runs. Of 3,000 fresh seeds, none failed before or after.

Not built:

- **A least quota of 256 MB.** It would refuse configurations that 0.4.0 took, and a faster link would bring the same fault back.
- **The window alone, with the planner unaware of it.** A backlog would still choose six waves, and 32 MB in 1.6 s is less than the load.
- **One calm rate, the lower of the link's and the spool's.** That was the first draft. It also stopped the sender from ordering last visits, which a roomy link can afford.
  So the link's rate decides whether they are ordered, and both rates whether new WAL waits for them.

## A regression that only the long tests found

The spool's rule first applied on every link. On 100 Mbit/s with 96 MB, the spool's calm rate is five times the link's. A flood of 360 MB was then a long one by the link,
and so forgiven once it had ended, but a short one by the spool, which went on calling the plant busy. Its backlog did not wait for repair, and a cut of 1 s left a gap
in six cases that 0.4.0 passed. The spool's rule now applies only where its rate is the lower one. `SmallSpoolsOnASlowLinkScenarioTest` holds that in seconds.

## Cost

A sender cannot learn a receiver's quota, so it takes it to be its own. A small sender beside a large receiver therefore drains a backlog more slowly than it could.

## The spool's rule lost WAL, and is gone

Where the quota held under 1.7 s of the link, the rule evicted WAL that 0.4.0 kept for repair by stalling. `SmallestSenderScenarioTest` shows it: a sender of 16 MB on
800 Mbit/s, a batch of 40 MB and a cut of 1 s.

| | Cut at 0 s | Cut at 1 s | Worst lag at 28 MB/s through 64 MB |
|---|---|---|---|
| With the rule | A gap of 30 MB | A gap of 18 MB | Under 1 s |
| Without it | Repaired | Repaired | 1.7 s, and 0.04 s once the link calls the plant busy |

No rule can have both: WAL survives a cut only if it is sent again after it, and such a spool cannot hold it that long without stopping the log. Lost WAL is worse than
lag, so the rule was deleted. The window alone cures the gap that began all this. The steady test now allows each megabyte 2 s in place of 1 s.

We took the 1.7 s for the whole cost, and that was wrong. The stall ends only because 28 MB/s makes the link call the plant busy. A slower plant stays calm, and waits for as long
as its load lasts. These are p99 on real processes, after 30 s of WAL that does not pack, on a busy machine. No row was lost.

| Quota and load | Now, s | 0.4.0, s |
|---|---|---|
| 256 MB, 8 MB/s | 0.36 | |
| 64 MB, 15 MB/s | 8.1, 5.1, 2.2, 2.2, still rising | 2.9, 3.5, 2.8, 2.4 |
| 32 MB, 12 MB/s | 17.3 | |
| 16 MB, 8 MB/s | 24.5 | 25.6 |

Not built: evicting a segment once its last visit is encoded in memory. That would shorten the stall by 1.6 s, but a sender killed in that time would lose the visit.
