# Early waves, and counting a flood once

## The tail

Bursts catch 3% of commits, so p99 is the lag of a commit made 100 ms into one. With waves at 0 and 320 ms that is 320, though the link is back after 200.

Those 100 ms of log must cross before that commit shows, and each whole wave carries log at the rate it was written. So `n` waves between the ages of 200 and 305 ms give
200 + 105 / `n`. We had thought of XORing frames of several ages into one wave, but after a burst all of them are missing. For the same bandwidth no code does better than plain repeats.

| In `waves_bench` on 800 Mbit/s, seeds 21 to 23 | p99, ms | p99.9 | Live share of the link |
|---|---|---|---|
| Before | 328, 329, 328 | 331, 333, 331 | 27% |
| Short frames, two early waves, and a margin of 5 ms | 241, 280, 251 | 305, 308, 308 | 49% |
| Their room judged over 1 s and not 4 to 8, so that they return soon after a flood | 241, 279, 244 | The same | 49% |
| With `--paired`: before; after | 644 to 647; 546 to 604 | 652, 653, 732; 626, 626, 767 | |

Seed 22 has a burst every 8 s, which moves the worst 1% towards a burst's start. In the lab, at [two fifths of the peak](no-timer-on-the-way.md), this change alone took p99 from 333 to 285 ms, and from 332 to 324 on a disturbed machine. The link's thread took 0.03 core more.
At peak on 32 cores, p99 went from 681, 350 and 349 ms to 312, 280 and 289, and p99.9 from 717, 363 and 360 to 321, 319 and 323. The rest above 240 is the median, and the lump of frames that a mirror gets as a hole closes.
A third early wave would gain 8 ms, and does not fit beside repair.

- **Early waves take only what nothing else wants.** The link counts three waves and 4.4 times the log for every historian first, and gives none while a copy waits or a log's repair is late.
  `outage_bench` healed 20 s in 8.8, 8.4 and 9.3 s, against 8.7, 9.2 and 9.0 before.
- **They are thin.** One that fails costs 35 ms, so it is sized to fail 3 times in 1,000.
- **The margin after a burst is 5 ms only where a third wave follows.** A late thread can then put two waves in one burst, and that costs time and no frame.
- **All whole waves are now the same symbols.** Each suffices alone. Different parity for each had been ten times the Reed-Solomon work, or 2% of the sender.

## Why a better link was wasted

240 Mbit/s gave a p99 of 1,596 ms, and 200 gave 1,516. A model of frames and waves with no bytes in it matched `waves_bench` at most rates, and ran 45 cases in 4 s. Forcing the choice in it showed that
the planner was too eager everywhere: in a flood, whole waves gave 362 ms at 300 Mbit/s against its 774, and three halves gave 2,090 at 150 against 2,471. There were two causes.

1. **A flood counted twice.** It stood in the queue, and it swelled the 1 s rate, which was taken to go on, and which multiplied the queue's price.
2. **That price was divided by the slack of the quickest waves that fit.** The slack falls to nothing each time a better link just affords quicker waves.

Now a rate counts only as far as the last 0.12 s bears it out. A queue is priced by the time it takes under the waves in question, and is taken to stand for as long as it has stood.

| p99 in the model, ms | Peak on 150 | 240 | 300 | No flood, on 86 | Noise on 650 |
|---|---|---|---|---|---|
| The old rule | 2,422 | 1,321 | 780 | 1,645 | 2,339 |
| Only rates that still hold, and the queue at its own length | 2,004 | 1,205 | 766 | 2,121 | 2,324 |
| Also no weight on the 1 s rate, and late second waves count only in an overload | 2,018 | 1,107 | 601 | 2,435 | 2,676 |
| Also a quarter of the weight on lasting overloads | 2,031 | 1,107 | 601 | 4,556 | 4,519 |
| In place of those weights, a queue stands for as long as it has | 2,002 | 1,021 | 638 | 1,550 | 1,873 |
| Tuned, as it nearly is now | 2,005 | 1,007 | 491 | 1,622 | 1,590 |

So a flood and a standing queue want opposite things, and only the queue's age tells them apart. A random search over 14 constants gained 4% more, and we kept round numbers near its best.
Doubling the weight of late second waves helped steps in load by 14%, but let floods on 800 Mbit/s fall to halves, so it stayed as it was. With no flood, 100 Mbit/s is about a tenth worse than before.

| `waves_bench --seconds 180`, median of seeds 21 to 23 | 100 Mbit/s | 150 | 200 | 240 | 300 | 400 | 600 | 800 |
|---|---|---|---|---|---|---|---|---|
| Before | 3,383 | 2,373 | 1,527 | 1,493 | 710 | 376 | 333 | 328 |
| After | 3,486 | 2,005 | 1,387 | 1,010 | 463 | 327 | 309 | 251 |

On seed 7, each of 13 rates from 100 to 600 Mbit/s was better than the last. 51 MB/s of noise stayed at 651 ms on 800 Mbit/s, and went from 1,934 to 1,826 on 650.

## What the model could not show

The lab's `storm` on a slow 8-core machine got worse in three pairs of three: 1,551, 1,880 and 2,802 ms became 2,113, 2,160 and 3,445. The sender's counters showed 50 to 65 MB/s leaving, of 100, while frames waited. Its thread
woke too late for a bucket of 0.6 ms. The old rule had reacted to late waves whatever the cause, and the new one only in an overload, which by the link's nominal rate there was not.

Now the pacer counts what it missed while it was needed, and the planner is given the rest. `waves_bench --step-us 1000` shows the fault in virtual time: a storm of 33 MB/s went from 2,101 ms to 1,065, and three cases that wake on time did not change at all.
In the lab, for 38 s, with 6020584, without this and with it: 1,133, 1,529 and 754 ms on that machine, and 930, 549 and 562 on a quicker one. A second seed gave 1,497, 791 and 935, and 540, 199 and 80. So single runs there prove little.

Other cases in the lab, on 8 cores, with other work of that day in the newer build:

| p99, ms | 6020584 | Now |
|---|---|---|
| `thin-200` | 625, 1,195, 1,035 | 422, 730, 748 |
| `pairs`, at two fifths of the peak | 665, 643, 661 | 624, 516, 602 |
| `noise-800` | 3,575, 2,507, 1,574 | 2,458, 1,504, 1,497 |
| `noise-650` | 4,150, 3,244, 8,193, 3,467 | 6,030, 2,669, 4,309, 2,699 |
| 50,000 tags, at half the peak | 504, 707 | 304, 326 |
| `quiet` | 349, 452, 594 | 398, 410, 508 |

## A checkpoint with no burst

On 32 cores, a checkpoint 17 s into the peak held 614, 110 and 164 commits for over 100 ms at 6020584, and 84, 61 and 61 at ce393e5. The worst waited 659, 154 and 161 ms, then 160, 147 and 143.
That gain cannot be split between the planner and quicker replay. No schedule can do much better: a flood of 22 MB takes 265 ms of the standard link to send once. Only a smaller flood would.
