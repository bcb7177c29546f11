# What the fixes after 0.5.0 cost

Release 0.5.0 (4839cbf0) and the fixed code ran in turn, three times each, on a virtual machine of 32 AMD EPYC cores that did nothing else.
The lag is of 1f543575, and the rest of 83964551. Each bug's own costs are in [its file](bugs).

| Case | 0.5.0 | Fixed |
|---|---|---|
| p99 lag at peak, ms | 278, 270, 274 | 271, 271, 269 |
| p50 lag at peak, ms | 9.4, 8.8, 8.7 | 8.7, 8.5, 8.2 |
| The top 20 of 14 historians, ms, of which each mirror waits 50 | 53.3, 53.3, 53.2 | 53.3, 53.1, 53.3 |
| A join with a local table, ms | 36, 33, 38 | 35, 32, 23 |
| A hub session's first query, ms | 50, 58, 59 | 61, 62, 61 |
| The first answer of a 500 MB database, from its base copy and 210 MB of WAL, s | 1.77, 1.61, 1.60 | 1.98, 1.67, 1.55 |
| The same from a snapshot and 100 MB of WAL, s | 1.28, 1.19, 1.39 | 1.25, 1.13, 1.15 |

    scripts/bench-lag --case peak --seconds 60
    scripts/bench-hub --aliases 0 --people 0       # only its first table
    scripts/bench-past --parts restore --megabytes 300 --replay-megabytes 100 --runs 1

The labs were on a tmpfs. Each of the hub's queries here scans a historian once. A statement with
[several scans](bugs/one-statement-on-a-hub-saw-half-of-a-commit.md) costs more.

The same runs were repeated for eeb390e4, which also passes a session's settings on to the mirrors, and tries a login after a restore.
The host was busier this time, for both builds.

| Case | 0.5.0 | eeb390e4 |
|---|---|---|
| p99 lag at peak, ms | 273, 282, 272 | 271, 274, 272 |
| The top 20 of 14 historians, ms | 53.1, 53.4, 52.8 | 53.8, 53.7, 53.8 |
| A point look-up on a hub, ms | 1.1, 1.8, 1.4 | 1.8, 1.9, 2.0 |
| A hub session's first query, ms | 44, 56, 47 | 58, 47, 64 |
| A restore's first answer, from the base copy, s | 1.72, 1.77, 1.50 | 1.62, 1.30, 1.51 |
| The same from a snapshot, s | 1.24, 1.08, 1.13 | 1.04, 0.99, 1.15 |

They were repeated again for d12edc72, whose hub checks the plant's functions in each scan. That doubles a point look-up.

| Case | 0.5.0 | d12edc72 |
|---|---|---|
| p99 lag at peak, ms | 282, 274, 272 | 275, 273, 274 |
| The top 20 of 14 historians, ms | 53.3, 53.0, 53.1 | 53.9, 53.2, 53.2 |
| An aggregate of 14, ms | 53.7, 53.5, 53.5 | 57.8, 57.8, 57.0 |
| A point look-up on a hub, ms | 1.4, 1.4, 1.1 | 2.9, 3.2, 3.0 |
| A hub session's first query, ms | 48, 48, 43 | 55, 64, 68 |
| A restore's first answer, from the base copy, s | 1.56, 1.47, 1.50 | 1.41, 1.28, 1.36 |
| The same from a snapshot, s | 1.11, 1.09, 1.31 | 1.03, 1.06, 0.97 |

A drill now makes two restores and compares them. That was not timed.
