# Checking release 0.6.0

The checker of 0.5.1 read only mirrors and the balancer, and most of what has been built since lies behind a hub. This check was made by a model that had written none of the product. It then wrote one fix, of four lines.
[Promises](../docs/internals/promises.md) describes the clients and the verdicts.

**No read was wrong in any run.** On c2a72b25, whose programs are the release's, the run with power cuts kept every verdict. The run at peak broke two verdicts about time, *answers* and *lag*, on the historian that wrote 50 MB/s.

## Each promise

The counts are of the two runs of c2a72b25, unless they say otherwise.

| From | Promise | Verdict | Power | Peak |
|---|---|---|---|---|
| Brief, README 1 and 9 | A mirror equals the primary at some committed position, whatever the loss | Kept | 177,380 reads | 893,014 |
| Brief, README 2 | Damaged and replayed packets are never applied | Kept. None was forged or spliced | The same | The same |
| Brief, README 2 | No client writes, on a mirror, a route or the past | Kept | 17,600 attempts | 90,624 |
| Brief, README 3 | p99 lag is under 3 s within the loss budget | **Broken at peak** on one historian, at 7.6 and 9.9 s, while the link was beyond that budget. The other 13 had 0.32 to 0.37 s. With power cuts it was 0.7 to 2.5 s | 61,442 commits | 806,587 |
| Brief, README 4 | Any node resumes unaided, and every table then equals the plant's | Kept | 6 mirrors | 28 |
| README's limits | A mirror is back within seconds of a crash | **Broken at peak**, with 18 and 51 s where the judge allows 15 | 115,286 reads | 492,786 |
| Brief, README 5 | A mirror halts only for cause, and never skips | Kept. Real gaps and forks came only on one machine, before c2a72b25 | The same | The same |
| README 6 | No mirror goes back in time | Kept | The same | The same |
| README 6, Routes | A new session is near the freshest mirror | Kept. The balancer ran only on one machine | 1,914 sessions | 12,927 |
| README 7 | The sender delays no commit and blocks no shutdown | Kept. The plant's disk and I/O were not recorded | 59,605 transactions | 483,913 |
| README 8 | `live` and `lag_seconds` are true | Kept | 107,251 reads | 476,203 |
| README 8 | Silence shows as `stale` | Kept | 1,209 reads | 97 |
| README 8 | No alarm is false | Kept | 26,952 statuses | 148,983 |
| README 9 | A query means what it means on the plant | Kept, for one custom setting | 147,087 reads | 709,954 |
| README 9 | Damage to a mirror's tables is found and mended; a clone is named; an audit is not cancelled | Kept on one machine, before c2a72b25 | Untested | Untested |
| README 9, Hub | A hub's answer is whole, of one moment, live and never earlier, while tables and families change | Kept | 30,293 reads, 515 changes | 183,060 and 2,700 |
| Routes | A route gives a mirror's answer, and a strict one is at most 5 s old | Kept | 31,672 reads | 216,419 |
| Hub, Routes | They answer if any mirror is fit | Kept | 6 ways in | 42 |
| People | A reload shuts a leaver out | Kept | Untested | 6 removals |
| Past | Any moment can be opened through a hub, with every commit until then and no other | Kept | 129 moments | 749 |
| Past, History | `drill` and `history verify` pass | Kept | 4 vaults | 14 |
| Past | An operator's `restore --at` is as exact | Kept on one machine, before c2a72b25 | Untested | Untested |
| History | Each row counts once, or the query fails | Kept | 1,269 reads of removed rows | 5,752 |
| Brief | Nothing travels back; the two codes and their schedules | No client can see these. They have [tests](../docs/internals/promises.md#each-promise-and-its-tests) | | |

## One truth for every way in

| Way to judge a hub, the past and history | Why not, or why |
|---|---|
| Ask the plant the same question | Under load the two answers are of different moments, and the plant may be down |
| Keep a twin that never runs retention, as the tests of history do | It needs a pause to compare, so it cannot judge a read that a fault overtakes |
| Copy each transaction's rows to further tables, in that transaction | Chosen. A family, a table that keeps changing or a kept table can then stand in for a recorded one. The old rule of a prefix judges all reads, from the writers' own record |

A past moment needs no commit times from the plant. A commit that had returned by then must show, and one whose `COMMIT` was sent later must not. The recorder measures how far the two clocks differ.
So the check is as sharp as a commit is short, which is milliseconds. `test_random_moments.py` holds the microseconds.

History has a day of 5 to 45 s here, so that the plant removes rows within a run. Only reads of rows that it had removed count as evidence.

## The judge can fail

`tools/history/visits_test.py` plants wrong records in a made-up history. These ten were also planted, one at a time, in a real record of 50,943 reads that had passed:

| Planted | The judge said |
|---|---|
| History lacks a row; history has a row twice | prefix: torn, both times |
| A family's sum is off by one | prefix: altered |
| A hub's answer lacks a historian | prefix: phantom; hub: back, too old |
| A hub's session goes back by 0.3 s | hub: back |
| A strict route gives data 6 s old | routes: too old |
| A past moment is 50 ms early; 50 ms late | past: too early; too late |
| A leaver is answered 1 ms after the reload | shut out: let in |
| A server of the past obeys a write | read-only: wrote |

## The questions for separate machines

One machine left two questions open.

1. Does any promise break when whole machines lose power? The lab's simulated power cut reaches only a mirror's data directory. It has never reached a vault, a history, a receiver, a hub or the plant,
   nor all of them at once. That takes eight machines: the plant, two receivers, three mirrors, a hub, and the clients.
2. Do the promises hold at the brief's peak, with 14 historians, 400 readers and faults? Their recorders alone need about ten cores, and lag cannot be judged on a machine that has other work. That takes 13 machines.

**Power.** Two historians, at 5 and 1 MB/s, had three mirrors each, two with a vault and history. One of those had 16 MB of buffers, so that it wrote pages all the time. Each run had 20 cuts in ten minutes, which dropped all that was not synced:
one mirror, all three, one receiver, both, the hub, the plant, the whole corporate site four times, and once the plant with it. Two came 6 to 12 s after the last, and one left its peers without an answer.
Each start saw a new boot id, and an empty page cache and `/dev/shm`. At the end, all tables were compared, all B-trees checked by `amcheck`, and each vault drilled.

**Peak.** One historian was to write 50 MB/s, and 13 others 0.5 MB/s each, beside their recorded writers. Each had two receivers and two mirrors, one with a vault and history, and 34 readers' sessions, which makes 476.
Three historians had four storms of process and disk faults each, and the hub shared one historian's. The machines had 8 cores. In the first run their hosts took up to half of that, and the four with the small historians' mirrors were saturated.

## The runs

Each was made once. Those on one machine shared its 32 cores with other work, at a load of 60 to 130. A fault of a shared machine or hub counts once.

| Run | Build | PostgreSQL | Faults | Transactions | Reads | On the hub | On routes | Past moments | Of removed rows | Broken |
|---|---|---|---|---|---|---|---|---|---|---|
| Seed 2: failovers, a fork | Before b709a3ec | 15 | 117 | 19,815 | 50,943 | 6,247 | 7,373 | 46 | 108 | |
| Seed 3: every upheaval | The same | 18 | 138 | 45,282 | 98,425 | 14,889 | 19,501 | 148 | 197 | past, by the judge's fault |
| Seed 4: a spare sender, an audit mirror, no checksums | Before 347f25c6 | 14 | 193 | 24,361 | 86,535 | 11,782 | 12,515 | 79 | 455 | **resumes, ports answer** |
| Seed 5: two historians on a fibre, a patch, a fork, 16 MB of buffers | The same | 15 | 114 | 37,118 | 86,697 | 12,324 | 15,094 | 104 | 392 | hub, by the judge's fault |
| Three runs with no faults, and 1,416 changes of tables | Up to 347f25c6 | 15, 17 | 0 | 22,226 | 79,531 | 36,310 | 18,116 | 70 | 4,513 | |
| Power, seed 61 | 68c3e3cc | 15 | 20 cuts | 24,633 | 87,979 | 19,563 | 21,257 | 144 | 1,240 | stale in silence, by the log's fault |
| Peak, seed 61 | 68c3e3cc | 15 | 120 | 324,430 | 693,960 | 148,319 | 179,752 | 639 | 4,835 | **hub, answers, lag** |
| Seed 6: a failover, a gap, two forks | 99266c72 | 15 | 80 | 16,923 | 41,248 | 3,363 | 5,942 | 64 | 109 | resumes, by the operator's fault |
| Power, seed 62 | c2a72b25 | 15 | 20 cuts | 59,605 | 177,380 | 30,293 | 31,672 | 129 | 1,269 | |
| Peak, seed 62 | c2a72b25 | 15 | 120 | 483,913 | 893,014 | 183,060 | 216,419 | 749 | 5,752 | **answers, lag** |

The second run with power cuts had the first one's order of cuts, at other seconds and with two mirrors' parts swapped. At peak, the large historian's median was 50 MB/s and 402,000 readings a second.

## What it found

| Seen | Cause | Now |
|---|---|---|
| A hub exited when its PostgreSQL was killed just after a restart | Any error while it made its database was fatal. Its service would have started it again in 2 s | Fixed by 21c1c114, with a test |
| One of 7,177 queries of all 14 historians failed with 42P01, as a family's member was dropped | The retry went to the sibling, which had yet to replay the drop. It failed with the same members, which the hub took for the loss of another table. It needs two mirrors that lag differently, and about 200 drops on one machine had not shown it | Fixed by 99266c72, with a test |
| At peak, a mirror that lost its disk was closed for 98 s, where the judge allows 61. That put its p99 at 35 s | Three more faults struck it in the first 20 s. It then took 17 s for its sibling's copy and 19 s to check it, and 39 s to replay 4.5 GB from the sibling's restartpoint and catch up. Its sibling served meanwhile | Open. [Limits](../docs/limits.md#mirrors-that-stop-lag-or-stay-closed) says that rebuilds under load can exceed the promised lag. It has no test |
| At peak on c2a72b25, both mirrors of the large historian had their PostgreSQL killed, and were closed for 18 and 51 s | The plant had restarted 18 s before the first kill. Neither start used a waypoint, and one replayed all 2.5 minutes of WAL since its base copy. [Limits](../docs/limits.md#mirrors-that-stop-lag-or-stay-closed) says that a plant's restart leaves none until the next restartpoint, which fits. We did not trace it further | Open, as that limit |
| In the same run, that historian's commits came 5 to 8 s late for over two minutes | The test diode's tunnel between two machines fell behind. It logged over a million drops of its own, and the mirrors said `stale`, since the link held packets up. In the first two minutes, with no fault, the worst lag was 0.9 s. We did not find why the sender's traffic outgrew the tunnel. The slow start above adds to one mirror's figure | The verdict stands, and the run was not repeated. It cannot show the promise for that historian. On 68c3e3cc, at 40 MB/s, the mirror that kept its disk had 0.51 s |
| After a flipped bit in `vault.period`, a mirror warned that its vault had vanished | That file has no checksum, so damage reads as another vault's name. The vault was whole, and the hint cures it | Open. No verdict covers warnings |

## Where the check itself was wrong

- The judge failed a restore of a moment at which the plant was down and being put back to a snapshot. It had the snapshot's rows, and either history is true of that second. Only moments within that fault are now spared, and only from *too early*.
- The judge failed a leaver's query that was refused with 42501 during their removal. That is now accepted for that person during a removal alone.
- The check's operator took `history settle`'s "nothing to do" for a failure, after a fork that had disputed no day. It now goes on.
- The first run with power cuts logged the fibre as dark until the plant's PostgreSQL was up, 6 s after the diode's own log shows it back. So 21 reads that rightly said `live` broke *stale in silence*. The log now has the diode's own start.
- In the first run at peak the load ran on the clients' machine, and reached only 25 to 42 MB/s. It was topped up on the plant, to about 40 MB/s and 300,000 readings a second. The second run had it on the plant.
- We expected wrong answers where a hub reads a table twice while the plant rewrites or reloads it, since PostgreSQL shows such a table as empty to an older snapshot. None came.

## Not covered

- Rights other than a leaver's removal, LDAP, Kerberos, certificates, and who may read the past or history. All recorded readers may read everything.
- The plants' functions, `pgdiode.each()`, text, types other than integers, and any query but the four shapes.
- `UPDATE`s of kept rows, disputes other than a fork's, the Parquet files as other programs read them, and real days of 24 hours.
- `restore --out`, rebuilding a plant, a copy on disks, a second site, the site file, packages and upgrades.
- Forged or spliced packets, and the plant's disk and I/O. The link here loses, damages, truncates and replays.
- On separate machines: the balancer, audit mirrors, failovers, forks, key changes, and any PostgreSQL but 15. The power cuts lose whole blocks of 4 kB and tear none, and no disk was slow.
- A soak, and databases beyond memory.

[Promises](../docs/internals/promises.md#each-promise-and-its-tests) names the tests of most of these.

## Other checks of the release

These were made by a model that had written parts of the product.

| Check | Outcome |
|---|---|
| All 70 fuzz targets on c2a72b25, for 25 s each | They no longer built with clang 14, which no CI run tries. Once they did, three failed, each by an assumption of its own that a format had outgrown. Those then passed 60 s |
| 73 end-to-end tests under ThreadSanitizer, early in the release's last changes | No data race. One pair of lock orders, which could not deadlock, is gone. Five tests failed with no report: four found the spare at work, or no second copy, on an overloaded machine, and one copy did not resume |
| About 270 tests that are marked `long`, at the same time | One fault in pushdown, which is fixed, and three in the tests. [The sender's memory](the-senders-memory.md#after-the-pool-of-symbols) and the count of snapshots under load each failed once, and stand. The long tests of sites did not run |
| A hub's statement while TimescaleDB 2.32.3 packs or unpacks a chunk | It gave the plant's own answer |
| PgBouncer 1.26.2 in front of a mirror and of the plant | It kept the old search path, and lost the login's time zone at a `RESET`, in front of both alike |
| Fresh seeds of the simulator | About 12,700 of a planned 20,000 ran. The three that failed are fixed |
