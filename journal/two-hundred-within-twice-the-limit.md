# 200 historians within twice the limit

The question for separate machines: after the fix of repair, and after each change for speed, where does the time go with 200 real plants and mirrors through one sender of 8 cores?
One machine of 32 cores cannot answer it. The 400 servers alone need about 40 cores at that load, and they would starve the sender that is to be measured.
A lab is 16 machines, as in [the table of 0.6.0](where-the-time-goes-in-0.6.0.md).

[Performance](../docs/performance.md#200-historians) has the final runs beside 0.6.0. **No target for time or memory was met**, though first copies, faults and reloads became far quicker.

## Where the time goes

This is a7b388ac on the set of machines whose hosts were calmest, so it is the best of three runs. The limits are counted as for 0.6.0.

| | 200 first copies of 24 MB | 90 s of steady load, 131 MB/s | 30 s of flood on 50, 130 MB/s |
|---|---|---|---|
| What counts | Seconds until a mirror is `live` | A historian's p99 | A historian's p99 |
| **It took** | **47 s** | **4.1 s** | **2.5 s** |
| **The limit** | **15 s** | **0.7 s** | **0.4 s** |
| Half of the historians | 33 s | 1.5 s | 0.7 s |
| 90% | 42 s | 2.6 s | 1.6 s |
| The last | 47 s | 4.1 s | 2.5 s, and 1.8 s among those with no flood |
| The typical commit | | 59 ms | 47 ms |
| The slowest 1% of commits | | Over 3.7 s | Over 1.7 s |
| The sender's machine: the sender, all else, withheld, idle or waking | 36%, 15%, 26%, 23% | 40%, 19%, 8%, 33% | 38%, 22%, 2%, 38% |
| The receiver's: busy, withheld | 26%, 5% | 32%, 5% | |
| The plants' and the mirrors': busy | 34%, 16% | 40%, 29% | |
| Waves and repair, MB/s | | 56 and 68 | 72 and 70 |
| What the work waited for | On average 29 s for the survey and a turn, 3.9 s in the copy, and 0.5 s on the mirror | Of a mean lag of 251 ms: 129 to be read and packed, and 1 for the link | Of 214 ms: 53 and 2 |
| Why the last were last | Their turn came last. 6 of the last 20 had also had a survey time out | One spell of 12 s, in which the vacuums wrote up to 467 MB/s | A spell of 6 s, likewise |

"All else" is mostly the virtual network and the test diode. No disk was used.

## The steps

Each is one run, on other machines each time, so small differences mean nothing. The changes' own entries have what each gains by itself.

| Code | First copies, s | Worst p99 with vacuums, s | The sender's cores | Note |
|---|---|---|---|---|
| 7f136a94, after the fix of repair | 103, and 127 broke off | Over 30 | 4.2 | The tunnel overflowed |
| 282dd2f4, with [cheap logins](logins-to-remote-plants.md) and 16 copies at once | 54, and none broke off | 28 | 4.2 | The tunnel overflowed |
| e145da45, with a tunnel of eight streams | 48 | 10.8 with none | 4.1 | |
| 77a96292, with all tasks at a lower priority | 44 | 6.7 | 4.0 | Repair starved: 11 logs had not healed 40 s after a cut. Not kept |
| 5d3548fb, with shared zones and [urgent threads](the-oldest-wal-first.md) | 33 | 16 | 3.7 | The host withheld 2.8 cores in the spell |
| 81aad8d2 | 42 | 11.5 | 3.5 | 0.6.0 gave 87, 10.2 and 4.1 on the same machines |

In that last pair, a cut healed in 12 s, a receiver's stop in 18 s and a sender's kill in 23 s. With 0.6.0 none had healed when the next fault came.

## Wrong guesses

The first runs collapsed, and the network's threads were waiting for cores. So we lowered the sender's priority, confined it to six cores, and kept idle cores spinning. None of that helped.
`ss` then showed the cause. The test diode's one TCP stream lost five packets a second with a round trip of 30 ms, which held it to 40 to 75 MB/s. The tunnel now has eight streams, in the runs of both releases.

We took the logins for the main cost of a start. Once they were cheap, the survey of time zones took 0.6 core for minutes, and a core of each machine of plants.

## What stands in the way

1. **The machine is full at about 4 cores for the sender.** Its network and the test diode take 1.8 more, and in these virtual machines every wake-up is dear. The steady load leaves little for a flood.
2. **The sender takes 3.2 to 3.6 cores, and only about 1.3 of them read and pack WAL.** In a profile of 81aad8d2, blends and their spilling took 0.49, the link's thread 0.40, logins and the look for a second writer 0.35, and the survey of rights 0.18.
   Saving took 0.16, the other surveys 0.19, and beacons 0.09. None is large by itself.
3. **It fills the link whatever the load.** It sent 124 MB/s for about 15 MB/s of frames, and 110 MB/s of repair with idle plants. A [frugal sender](a-frugal-sender.md) was meant to stop that, but repair stayed at 60 to 100 MB/s between the spells. Why is not traced. This is the first thing to try.
4. **Packing by age has not lowered the worst lag.** In the flood, 38, 28 and 0 historians passed 3 s, against 5, 1 and 24 with 0.6.0, and the worst was much the same. Those runs differ in their hosts and their vacuums, so the gain and the harm are both unproven.
5. Each plant is still logged in to once a second, which makes 200 to 300 logins a second with the surveys. 0.6.0's line let only 80 through.

## Further: disks, three receivers, a hub, and twice the load

One run of 77a96292 used 20 machines, with disks of 250 MiB/s and 3,000 IOPS under the sender, the receivers and each 29 mirrors. A hub was asked for a row of every plant once a second.

| Event | Outcome |
|---|---|
| First copies | 52 s |
| 62 and 102 MB/s, before the first spell of vacuums | The worst p99 was 0.40 and 0.70 s |
| A receiver's machine is killed | Mirrors turned to another in about 2.5 s. The stand-in for the optical splitter then stalled for 2.5 s, so the rest means nothing |
| A machine of 28 mirrors is killed, and started 3 s later | All showed current rows 23 s after the kill |
| 225 MB/s for 30 s | The busiest fell 34 s behind, and 13 passed 3 s. All caught up by themselves |
| The hub | Each answer had all 200 plants. It refused while any was not `live` |
| The sender's disk | "Has not answered for over 5 s" came 666 times. Quiet logs have since saved less often, which has not been run on such a disk |
| The busiest plant | It kept over 4 GB of WAL for repair, with no cut |

No commit was shown wrongly. Two comparisons differed, both in the one table that the plants were still updating each second for the hub.
Two things are not traced. Mirrors logged 3,826 refusals of the hub's key, perhaps for logins that the hub broke off when its query had failed elsewhere. And the hub's PostgreSQL restarted once as the first mirrors came up.

## One historian at peak

`scripts/bench-lag --case peak --mirrors 2 --spool-mb 2048 --seconds 30 --retain-seconds 0` ran on an idle machine with files in memory, for the seeds 60731 to 60733. The two commits took turns, and no answer was wrong.

| The worse mirror | 9e242973 | 0.6.0 |
|---|---|---|
| p50, ms | 8.7, 7.9, 7.9 | 8.5, 8.4, 8.2 |
| p99, ms | 313, 298, 290 | 277, 312, 292 |
| The sender's cores | 0.66, 0.60, 0.60 | 0.68, 0.67, 0.64 |

So the fix of repair and this work have not changed that lag. It was not measured during a base copy.
