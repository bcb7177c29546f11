# Repair starved the busiest log, in silence

**Found by** model-run trials of 200 historians, of the link and of repair.

| Case | Before | After |
|---|---|---|
| 14 historians on 7.6 times their packed WAL, a cut of 2 s | The busiest halted at a gap. It got 0.25 to 0.3 MB/s of repair, as each quiet one did | Healed in 2.4 s, with 2.0 MB/s against their 0.15 |
| The same on 8.6 times with large spools, a cut of 6 s | Not healed after 45 s | 10.4 s |
| One log at 31% of its link, a cut of 1 s | A gap | 22 s |
| `burst_ms = 5000` at the peak, a cut of 16 s | A gap, with 71% of the link idle | 29 s |
| A cut of 3 s in a first copy, on the plan's least link | No database after 80 s | 24 s |

Each is one run on a busy machine. No node had warned in any of them. With no fault, the same shortage made the sender backfill its busiest logs.

**Cause.** Historians got equal bytes of repair, and only after third and early waves. A planner took the quickest waves that fitted, with no thought for repair. A lane could book 96 MB, however long its waves had to wait.
A copy's repair had a weight of 0.5 against a late blend's 40.

**Fix.** [What a log needs comes before any extra](../what-a-log-needs.md). A base copy is owed one round at its own speed. A sender whose youngest tap stays 10 s late for 30 s says so in its beacons, and `plan` and `check` judge a whole fibre.

**Tests.** `pgdiode-sim --fleets`, in which 13 of the first 24 seeds failed before. `link_test.cc`, `forecast_test.cc`, `verdicts_test.cc` and `test_check.py`.
