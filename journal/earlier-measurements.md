# Earlier measurements

These runs stood in the manual until 0.5.0, which gives [only its own figures](../docs/performance.md). Each names the build that was measured.
Mirrors of 0.3.0 and before showed WAL before they had synced it, so their figures leave out the wait for that sync. No answer was wrong in any run.

- The *standard link* has 800 Mbit/s, 2% loss, and a 300 ms burst of total loss every 10 s on average. Every case uses it unless it says otherwise.
- *Peak* is one historian with 20,000 uneven tags. It writes 50 MB/s of WAL, and up to 160 MB/s in the second after a checkpoint.
- The machines are AMD EPYC virtual machines with PostgreSQL 15. [The method](#method) says how they were set up, and how each *limit* is computed.
- A cell with several numbers lists one for each run, in the order of the seeds. **Bold figures miss their target.**

## At peak, in memory

    scripts/bench-lag --dir /dev/shm/lab --spool-mb 2048 --bursts 8 --seed 8601    # to 8603

These figures are of 0.3.0 (`ab44736`). Three receivers and three mirrors ran on one otherwise idle machine of 32 cores, at 54 to 56 MB/s.
Each figure is that of the worst node.

| | Limit | Target | Measured |
|---|---|---|---|
| p50, ms | 4 | 6 | **9.3, 8.5, 8.9** |
| p99, ms | 204 | 260 | **315, 326, 314** |
| p99.9, ms | 294 | 315 | **408, 451, 402** |
| Cores for the sender | 0.17 | 0.6 | **0.78, 0.72, 0.76** |
| Cores for a receiver | 0.04 | | 0.37, 0.35, 0.37 |
| Cores for a mirror, without its PostgreSQL | 0.10 | | 0.47, 0.44, 0.46 |
| Cores for a mirror's PostgreSQL | 0.07 | | 0.47, 0.44, 0.46 |
| Most memory, MB | | 512 | Sender 291, receiver 60, mirror 93 |

All three runs meet the looser targets for lag that `--case peak` prints: 50, 500 and 1,000 ms. The slowest commits met a burst during a checkpoint.
To keep lag low, the sender makes [a frame for each commit](no-timer-on-the-way.md) and [sends its redundant packets early](early-waves.md),
which costs CPU and fills 730 Mbit/s of the link. With no CPU to spare, as on the 8-core plants below, frames grow and the median is several times as long.

### With a synchronous standby

With `--synchronous-standby --seconds 10` in place of `--bursts 8`, p50 was 10.6, 9.8 and 9.8 ms. That is about 1 ms more, and the target is 3.

## On an ordinary disk

    scripts/lab create --dir DIR --receivers 1 --mirrors 3 --spool-mb 2048 --buffers-mb 1024 --seed 8104 --host ...    # to 8109
    scripts/bench-lag --running --dir DIR --seconds 160 --retain-seconds 40 --seed 8104    # --seconds 220 from seed 8107

These figures are of 0.3.0 (`ab44736`), at 51 to 54 MB/s. Three mirrors ran side by side, each on its own machine, and both disks gave 3,000 IOPS.
The receiver was on the plant's machine, so that the link had no other loss. The shorter runs had one whole restartpoint, and the longer ones had three.

| | Mirror's disk | Limit | Target | Runs of 160 s | Runs of 220 s |
|---|---|---|---|---|---|
| p50, ms | In memory | 4 | | 23, 21, 23 | 18, 21, 23 |
| | 250 MiB/s | | | 17, 20, 25 | 15, 19, 26 |
| | 125 MiB/s | | | 24, 19, 25 | 22, 19, 23 |
| p99, ms | In memory | 204 | 500 | 350, 343, 298 | 402, 325, 353 |
| | 250 MiB/s | | 500 | **1,998**, 336, 320 | 317, 323, 374 |
| | 125 MiB/s | | 500 | **4,223**, 338, 313 | 402, 321, 379 |
| p99.9, ms | In memory | 294 | 1,000 | 495, 395, 341 | 615, 358, 499 |
| | 250 MiB/s | | 1,000 | **3,235**, 395, 368 | 356, 430, 629 |
| | 125 MiB/s | | 1,000 | **5,409**, 391, 371 | 571, 358, 659 |
| Bytes written for each byte of WAL | Either disk | 0.89 | 1.2 | 0.84 to 0.91 | 0.96 to 0.97 |
| Core-seconds of replay for each GB | 250 MiB/s | 1.35 | | 6.5, 5.4, 6.2 | |

In the run that missed, both disks held replay up for some seconds, about 10 s after a checkpoint began. Besides replay, the background writer takes 0.7 to 1.9 core-seconds for each GB, on another core.

With the receiver on a machine of its own (seeds 8101 to 8103), the network between the machines lost a further 0.7, 2.7 and 0.8% of packets, which is
beyond the loss budget. On the slower disk, p99 was then **3,729, 4,273 and 661 ms**. The other mirrors were alike, because all waited for the same lost frames to be repaired.

### Scattered writes

`pgdiode-load --tags 120000 --fill-mb 2200` filled a table. Then `--tags 120000 --wal-mb-s 8 --seconds 130` on seeds 8501 to 8503 wrote 39,000 to 48,000 rows a second,
with a checkpoint each minute. With 0.3.0 (`ab44736`), p50 was 11, 14 and 13 ms, and p99 was 266, 256 and 276 against a target of 1,000. The mirror had 4 cores
and a disk of 250 MiB/s and 3,000 IOPS, and the database fitted in its memory.

## After a failure

These figures are of 0.3.0 (`ab44736`), in seconds, at peak, on disks of 250 MiB/s and 3,000 IOPS.

| Time until | Limit | Target | Measured |
|---|---|---|---|
| A mirror that lost its disk is `live`, built from a sibling | | 90 | **Over 227, 130, 96** |
| Commits show within a second again, after the fibre was cut for 20 s | [9](../docs/internals/repair.md#time-to-heal) | | 31, 31, 20 |
| The same with the mirror's files in memory | 9 | 12 | **30, 24, 29** |

The first row had `--mirrors 4 --spool-mb 4096 --link-mbit 400 --seconds 330` and seeds 8201 to 8203, with the receiver on its own machine.
Each fault came about 90 s into the load, and the time counts from the mirror's new start. "Over" means that the load ended first.

The cuts had `--mirrors 2 --seconds 140 --fault cut:h1-proxy@30+20` and seeds 8301 to 8303. Repair took about the first 7 s, and replay took the rest.

## Redundancy

    scripts/bench-lag --receivers 1 --mirrors 1 --spool-mb 2048 --retain-seconds 20 --seed 2458 OPTIONS    # also 2459 and 2461

These figures for [a spare sender and a second fibre](../docs/redundancy.md) are of a build between 0.2.0 and 0.3.0 (`72c5b4d`). The whole lab was in memory
on one machine of 8 cores, of which it kept 6.5 to 7.2 busy, and the plant wrote 39 to 52 MB/s.

| Figure, in ms | `OPTIONS` | Limit | Target | Measured |
|---|---|---|---|---|
| The longest wait in four takeovers by a spare | `--case spare` | 1,500, for a freeze | 3,000 | 1,969, 1,899, 1,851 |
| p99 on two fibres | `--case fibres --bursts 0 --seconds 120` | The lag with no bursts | 80 | **159, 648, 338** |
| The same at 20 MB/s, with half the cores idle (`3782427`, seeds 2658, 2659 and 2758) | Also `--seconds 75 --wal-mb-s 20` | The same | 80 | 60, 20, 53. One fibre gave 280, on seed 2759 |
| p99 with one of two fibres cut | `--case one-fibre --bursts 0 --seconds 120` | 200 | 500 | 362, 357, 337 |
| The longest wait in three restarts of a sender with no spare | `--seconds 36 --diode-args=--burst-mean-gap-ms=1e9`, and `--fault kill:h1-sender@T+0` for T of 6, 20 and 30 | 300 to 500 | 300 | **1,134, 958, 960** |

At peak on two fibres, the machine was short of CPU: the median was 30 ms, and most of the slowest commits came during checkpoints.
A restart costs at least the 0.5 s for which receivers wait to be sure that the earlier sender has stopped, and is not a clone.

## Base copies

    scripts/bench-copies --dir /dev/shm/lab --plant-dir /var/tmp --megabytes 5000 --spool-mb 12000 --seed 7301

These are single runs of builds between 0.2.0 and 0.3.0, on 8 cores, with under 1 MB/s of WAL and `copy.max_mb_per_s` lifted. Each ends by comparing every table and running `amcheck`.

| What restarts at 90% of a first copy | Database | Extra bytes of the copy | The mirror is live after | With no restart |
|---|---|---|---|---|
| Sender | 5 GB | 6.6% | 40 s | 34 s |
| Primary | 5 GB | 0.9% | 52 s | 37 s |
| Receiver | 2 GB | None | 51 s | 31 s |
| Mirror | 2 GB | None | 32 s | 31 s |

The extra bytes leave out repair, which takes whatever the link has spare. The runs of 2 GB also shipped the WAL that had loaded the database.

| A [patch](../docs/failures.md#skip-the-gap-with-a-reseed) after 1% has changed | Size, against a whole copy | The mirror checks it while open | The mirror is closed |
|---|---|---|---|
| 5 GB, with checksums | 1.0% | 7.7 s | 1.0 s |
| 14 GB, without | 1.0% | 23 s | 1.4 s |

A copy that fits in the sender's spool uses 93 to 97% of the link. With `--spool-mb 2000` it does not fit, and each part is repaired once before it is evicted,
so the mirror is live after 49 s instead of 34. The sender used at most 315 MB of memory, and the mirror 116 MB.

    scripts/bench-copies --dir /var/tmp/lab --plant-dir /dev/shm --megabytes 60 --builds 22 --spool-mb 2000 --seed 911

That measures what an empty mirror spends until it is live, on 1.08 GB in tables of 45 MB that are kept out of the page cache. These are the ranges of three runs, for each GB:

| Source | Written | Read | Read for the copy's check after its end | CPU seconds |
|---|---|---|---|---|
| The plant's copy | 1.0 GB | 1.0 GB | 0 to 0.03 GB | 3.7 to 4.3 |
| A sibling | 1.0 GB | 2.0 GB | 0.01 to 0.10 GB | 8.8 to 9.8, and 2.7 to 3.5 on the sibling |

The second reading of a sibling's database [compares it with the plant's copy](../docs/security.md#what-an-attacker-can-do).

## Replay

    scripts/bench-replay --dir /dev/shm/replay --fill-cache

This records WAL once, and streams it to a stock standby and to one with [fast replay](../docs/failures.md#catching-up), side by side. It fails unless their files are
equal byte for byte, except that free-space maps need only have the same size. The figures are of a build between 0.2.0 and 0.3.0, on 8 cores.

| WAL | Stock, MB/s | Fast replay, MB/s | Times as fast |
|---|---|---|---|
| `readings`: `COPY` into a table with one index. The target is 3 times | 85, 89, 91 | 219, 295, 306 | **2.6**, 3.3, 3.4 |
| The same on PostgreSQL 18, 2 GB | 66, 76 | 213, 274 | 3.2, 3.6 |
| `scattered`: random updates and keys, 2 GB | 57, 59, 64 | 104, 100, 105 | 1.8, 1.7, 1.7 |
| `upserts`: `INSERT` with two indexes, and an upsert, 2 GB | 113, 104, 109 | 148, 178, 137 | 1.3, 1.7, 1.3 |
| `readings` at a steady rate, with `--wal-mb-s 150` | Falls 4 to 9 s behind | Is 51, 102 and 62 ms behind at p99 | |

## Many historians

    scripts/bench-fleet --dir /dev/shm/fleet --seed 3121    # to 3123. A run takes 5 minutes and 55 GB

In this lab, 14 historians [share one fibre](../docs/add-a-substation.md#sharing-a-fibre). Each has 20,000 tags, three receivers and three mirrors. Together they write 50 MB/s,
and about 10 more in checkpoints. The k-th busiest writes 1/k² as much as the busiest, and the order is reversed every minute. A run covers 30 bursts and a checkpoint of
each historian, and the times include up to 5 ms of polling. The figures are of 0.1.0 (`cb9de97`), on an otherwise idle machine of 32 cores.

| The worst mirror of the worst historian | Target | Measured |
|---|---|---|
| p50, ms | | 22, 20, 20 |
| p99, ms | 500 | **621**, 347, 343 |
| The slowest commit, ms | | 934, 570, 445 |

In the first run, the other 13 historians had a p99 of 391 ms or less, and the machine's host withheld 1.08 cores, against 0.25 and 0.08 in the others.
The sender used at most 1.28 cores and 296 MB, and a receiver 0.77 cores and 83 MB.

### On seven machines

The 14 historians also ran in [a lab on several machines](../docs/internals/lab.md#on-several-machines), made with `--buffers-mb 256 --spool-mb 512
--primary-setting max_wal_size=1GB` and measured by `scripts/bench-fleet --running`. The plant had 8 cores. Three machines of 4 cores each ran a receiver, and
three more each ran one mirror of every historian. Their network was tunnelled, with an MTU of 1,500, and was slower than a real one. Each row is one run of 0.1.0 (`f2be698`).

| Link, Mbit/s | Failure at peak | p99 of the two busiest, ms | p99 of the other twelve | Slowest commit |
|---|---|---|---|---|
| 400 | None | 369, 384 | 333 to 343 | 999 |
| 400 | None, but a flood of 180 MB/s | 379, 1,208 | At most 366 | 1,421 |
| 400 | A receiver's machine is destroyed | 386, 462 | 334 to 341 | 766 |
| 800 | The same. The tunnels lost a further 1% of packets, which is beyond the loss budget | 594, 603 | 337 to 412 | 1,150 |
| 400 | The same, and later the mirrors on one machine are killed. The figures are of the other mirrors | 741, 561 | 334 to 342 | 1,672 |

The killed mirrors were started again after 15 s, and no commit took more than 43 s to show on them.

## With 400 readers

    scripts/bench-readers --dir /dev/shm/lab --spool-mb 2048 --seed 101

400 connections through HAProxy and TLS refresh at uneven rates, on three live mirrors. One query in 100 reads the whole
table, which takes 0.4 s. The plant writes 50 MB/s across the standard link, vacuums every 10 s, drops a partition every
15 s, and backfills 300,000 rows every 23 s. Two auditors run transactions of 10 to 60 s. Any error counts as cancelled,
and a wrong answer fails the run. Each row is one run of 0.1.0, with everything on one machine of 32 cores.

| Options | Queries/s | Cancelled | p99 lag | Audits cancelled |
|---|---|---|---|---|
| None: 180 s | 323 | 0.09% | 0.44 s | 0 of 9 |
| `--seconds 120 --seed 102` | 324 | 0.02% | 0.35 s | 0 of 6 |
| `--refresh-s 0.2` | 1,822 | 0.08% | 0.74 s | |
| `--updates`: a table is rewritten 10 times a second | 349 | 1.20% | 0.47 s | |
| `--updates --set sender.primary.keep_old_rows_s=5` | 348 | 0.05% | 0.35 s | |
| `--scan-percent 10 --mirror-cores 4`: far more work than the mirrors can do | 277 | 9.6% | 13.8 s | |

The last four also had `--seconds 60 --audit-mirrors 0 --auditors 0 --no-drills --seed 103`. The first two end with drills:

| Drill | Result |
|---|---|
| A mirror is killed | At most 0.24 s without a new session. One or two tries fail |
| A mirror is frozen | A connection that has just reached it waits for the client's own timeout, here 2 s. The next succeeds |
| The fibre is cut | The strict port gives its last answer after 1.4 to 1.6 s, and the ordinary port goes on |

## Beside others

This comparison is of 0.1.0 (`599bfb7`), with files in memory. The programs ran one after another on each of three 8-core machines, with seeds 1001 to 1003. Times are in ms.

| At peak | p50 | p99 | Worst |
|---|---|---|---|
| pgdiode | 16, 15, 17 | 341, 345, 362 | 692 |
| hairgap behind `zstd -1`, with `-N 8800 -r 3.5 -b 90` | 628, 634, 638 | 1,564, 1,597, 1,641 | 2,637 |
| Plain streaming replication, with no loss and no limit on rate (`--baseline`) | 3, 3, 3 | 55, 70, 65 | 127 |

| Incompressible, Mbit/s | pgdiode p50 | p99 | hairgap p50 | p99 | hairgap's options |
|---|---|---|---|---|---|
| 1,200 | 11, 11, 10 | 335, 338, 335 | 634, 622, 562 | 969, 967, 928 | `-N 19000 -r 2.7 -b 135` |
| 800 | 332, 332, 333 | 656, 656, 660 | 1,006, 992, 1,008 | 1,491, 1,495, 1,521 | `-N 27000 -r 1.8 -b 90` |
| 650 | 974, 974, 975 | 1,942, 1,963, 1,966 | 1,731, 1,729, 1,698 | 2,425, 2,436, 2,432 | `-N 42000 -r 1.45 -b 73.5` |

hairgap is cea-sec/hairgap at 50dfe29, built outside this project. It crossed the same test diode, with the queue of 16 MB that it
needs. Its lag ends when the bytes leave its receiver, so it includes no disk, seal or replay.
[The journal](measuring-lag.md#timing-a-peer) has its tuning for WAL. Only one setting was tried at 650 Mbit/s.

## Other cases

The journal has the latest runs of the benchmark's other cases, in which **these miss their targets**:

- [Thin links](packing-for-thin-links.md#in-the-lab). The peak needs about 120 Mbit/s for a p99 under 3 s, where the target is 70.
- [Incompressible WAL on 800 and 650 Mbit/s, and storms](early-waves.md#what-the-model-could-not-show), on 8 slow cores.
- [A quiet historian's wake-ups, and the 400 MB/s of the headroom benchmark](no-timer-on-the-way.md), on 8 cores.

With 52 MB/s of WAL on a shared 32-core EPYC, p99 lag was at most 0.38 s after each step of a key's rotation (`pytest --full -s tests/e2e/test_keys.py -k rotated`).
There, `pgdiode verify` took 9.7 s for a spool in memory with 6.6 GB of WAL with `--threads 1`, and 2.4 s with four threads.

## The status

These are medians on a busy 32-core machine, with three receivers and one mirror for each historian:

    scripts/lab up --dir /dev/shm/lab --historians 100 --shared-link --mirrors 1 --buffers-mb 16 --initdb-args=--wal-segsize=1
    scripts/bench-status --dir /dev/shm/lab

| | 1 historian | 100 historians |
|---|---|---|
| Any endpoint of a node, or a health check beside 500 stuck clients | under 1 ms | under 1 ms |
| `pgdiode status` of one node | 12 ms | 10 ms |
| `pgdiode status` of the fleet: table, JSON | 12 ms, 12 ms | 73 ms, 85 ms |
| The fleet's `/status` | 1.0 ms | 11 ms |
| `pgdiode fleet`: share of a core, memory | 0.2%, 15 MB | 4%, 31 MB |

## Method

A *limit* is the best figure that the link and the hardware allow. Bursts catch 3% of commits, and with a perfect code each would wait only until its burst ended: 200 ms at p99 and 290 at p99.9.
One commit's own work adds 4 ms. Limits on CPU are today's formats at the best speeds measured for hashing, packing, sealing and sending on one core. A mirror must write
0.76 bytes of tables and 0.13 of packed log for a byte of WAL, or less if readings are dropped before they reach the disk, as here.

Runs of one build differ by a tenth or more, and machines by up to two times, so compare builds only in turn on one machine. No seed here was used for tuning.

[On several machines](../docs/internals/lab.md#on-several-machines), each seed had its own set. A plant had 8 cores and its files in memory. A mirror had 4 cores, or 5 if it was in memory.
Disks were capped from outside the machine, under ext4 with no journal, and no real disk was measured. The page cache was filled before each run, since a virtual machine is slow to get free memory back from its host.
A mirror's bytes and CPU are those of its block device and its processes, read on its machine. The CPU of replay includes the walreceiver's. With `--place`, the benchmark reports both for a lab on one machine.

# Details of runs before 0.5.0

The manual gives only a summary of these.

## A database of 10 TB

`scripts/bench-page-map --seconds 80` adds 10,240 sparse files of 1 GB to a mirror of PostgreSQL 15. This is one run, with the files in memory, on a busy 32-core virtual machine.
The memory is pgdiode's, with what it shares with the standby. The rows marked * time [the page map](../docs/internals/page-map.md) alone, with no pages moved.

| Step | Seconds | Most memory, MB |
|---|---|---|
| A first copy's sums and tags * | 228 | 183 |
| A start, until the mirror is live | 1.3 | 179 |
| Under 3 MB/s of WAL, and scrubbing | | 197 |
| A start after `kill -9` | 6.2 | 238 |
| The standby writes every page * | 66 | 208 |
| Saving after 6 GB of WAL that wrote pages in order * | 0.006 | 198 |
| The same, with pages anywhere * | 0.17 | 259 |

Verifying a read costs nothing measurable for pages in order. For pages anywhere in 1 TB on a disk (`--files 1024`), it adds 2 to 3 µs if all is cached, and otherwise up to 80% to the read.

## Short queries

    scripts/bench-queries --dir /dev/shm/queries

This gives a mirror's CPU time for a query as a multiple of a stock standby's. The target is 1.10. The figures are of one run of `658e7ec` with PostgreSQL 17 and TimescaleDB,
on a busy machine. The values below 1 show that its noise reached 15%.

| Query | Planned each time | Prepared | In a transaction older than some DDL |
|---|---|---|---|
| A row by its key | 1.06 | 0.83 | 0.97 |
| 100 look-ups in PL/pgSQL | 1.07 | 1.04 | 1.06 |
| One of 4,000 partitions | 1.03 | 1.04 | 0.86 |
| One of 4,000 chunks | 1.04 | 1.10 | 1.07 |

## The cost of 200 historians

At 60 MB/s the sender used 3.5 to 3.9 cores, the receiver 1.5 and the mirrors 7.6 in all, without PostgreSQL. From about 80 MB/s the sender's machine is short of CPU at times.

With one sender of 0.4.0, no mirror was `live` after 180 s, and the sender took 913 MB. With 200 senders of 0.4.0, all were `live` after 50 and 45 s, but p99 was over 40 s and the receiver dropped 1.6 million packets.
The new receiver dropped nothing, and used 2.7 to 3.1 cores.

With all primaries and the sender on one such machine, and a backlog of 32 MB each, the sender took 449 to 487 MB for 30 historians and **556 to 581** for 72.
Their first copies, all at once, took 400 to **563** and **672 to 771** MB. Each is the range of three runs.

## A hub with many people

These come from two more runs, at a load of about 100, with three trials of each case:

| With 2,000 people who have passwords | 14 historians | 200 historians |
|---|---|---|
| 100 people's first query of all historians, at the same moment (one trial) | 391 (498) | Not run |
| From a plant's `CREATE TABLE` until the hub has it | 2,089 (2,128) | 2,204 (2,241) |
| A reload that changes nothing | 142 (143) | 272 (311) |
| A start, of which the passwords take 6 to 8 s | 7,912 (7,978) | 9,022 (10,157) |
| An idle hub's share of a core, over 20 s | 0.7% | 1.8% |

## The vault

`scripts/bench-past --parts size` gives [a vault](../docs/past.md#keep-a-vault) and pgBackRest 2.45 the same database of 2 GB, at least 2 GB of WAL, and one increment. pgBackRest bundles its files. These are three runs, in MB.

| | Base | WAL | Increment | The vault's total against this |
|---|---|---|---|---|
| The vault | 394, 395, 401 | 372, 273, 367 | 212, 212, 212 | |
| pgBackRest, zstd at its default level of 3 | 436, 435, 442 | 792, 617, 782 | 453, 450, 455 | 0.58, 0.59, 0.58 |
| pgBackRest, zstd at level 9 | 362, 364, 370 | 701, 550, 693 | 372, 371, 375 | 0.68, 0.68, 0.68 |

By default a vault takes a snapshot every 15 minutes, so it may store more than pgBackRest does with daily increments. Later releases of pgBackRest have increments by block, which were not tried.

`--parts lag` runs the peak load for a minute with two checkpoints and two snapshots, which comes to 65 to 79 MB/s of WAL. The vault took 0.27 to 0.32 cores.
The files were in memory, and other work overloaded the 32 cores:

| Load average | p99 lag of the mirror with the vault | Of its sibling |
|---|---|---|
| 72 | 0.78 s | 0.75 s |
| 103 | 0.40 s | 0.41 s |
| 523 | 7.8 s | 5.9 s |

`--parts catalogue` makes the catalogue of a year at peak, for 3.4 million files. In two runs from memory, it opened in 0.15 and 0.56 s with at most 35 MB, and a time was found within 0.13 and 0.49 s.


# Runs between 0.5.1 and 0.6.0

These stood in the manual while 0.6.0 was being built. Most ran on overloaded machines. "Now" and "this release" mean the build of that time.

## One sender short of CPU, before 0.6.0

Here 200 uneven historians played recorded WAL through one sender of 8 cores and a link of 2.5 Gbit/s, with no databases or mirrors. A p99 is the worst historian's, in ms.
Each run lasted 12 s and met one burst of loss, which accounts for about 300 ms. *With logins*, two of the sender's cores went to a stand-in for its logins to remote plants.
*Before* is the sender that still took locks on the link's thread.

| Case | Target | Measured | Before |
|---|---|---|---|
| p99 at 195 MB/s | 500 | 341, 349, 337 | 344, 342, 339 |
| The sender's cores | 2.5 | **4.3, 4.3, 4.2** | 4.4, 4.4, 4.3 |
| The receiver's cores | 1.2 | **2.0, 2.0, 1.9** | 1.9, 1.9, 1.9 |
| The sender's memory, MB | 512 | 376, 371, 352 | Not comparable |
| The link's slowest pass, ms | | 6, 5, 5 | 201, 167, 244 |
| p99 with logins, and a quarter of the CPU stolen | 500 | 357, 348, 350 | 356, 344, 347 |
| p99 with logins, of 50 that get a flood, at 311 MB/s | 500 | 345, 351, 348 | 349, 349, 350 |
| p99 of the others meanwhile | 400 | 342, 344, 341 | 342, 340, 339 |
| The sender's memory meanwhile, MB | 512 | 429, 432, 422 | Not comparable |
| One historian at 50 MB/s on 800 Mbit/s: the sender's cores | 0.5 | **0.88, 0.86, 0.76** | 0.84, 0.96, 0.94 |

Real plants add about 1 MB each. At 397 MB/s and with no burst, an earlier build had a p99 of 47 to 49 ms. That has not been measured again.

Past its capacity, the sender delays its busiest historians most, and catches up by itself. With logins and 60% of its CPU stolen for 6 s, the median historian's p99 was 0.6 s and the busiest's 5.4 s.

    scripts/bench-crowd --dir /dev/shm/lab --cores 0-7/8/9-12/13-15 --seconds 12 --seed 6702

Add `--survey-ms 50` with `--steal 25` or `--flood 50`, or else `--historians 1 --wal-mb-s 50 --link-mbit 800 --spool-mb 2048`. The machine was an AMD EPYC, and another of these ran on its other 16 cores.
*Before* is b3344104, with today's `tools/crowd/survey_cost.cc`. It counts the mapped recording as its own memory, and so trims its heap far more often than a real sender would.
The run with 60% stolen is a single one, with `--steal 60 --steal-s 3 --seed 6701` and a stand-in that took no turns. [The journal](a-link-without-locks.md) has each change's own gain.

## A quiet historian, before 0.6.0

These are thousandths of a core for a historian that writes only its heartbeat, with one receiver and one mirror, in three runs. The mirror's PostgreSQL takes about 5 more in either release.

| | Now | 0.5.1 |
|---|---|---|
| Receiver | 4.6, 5.1, 4.6 | 8.6, 9.1, 7.9 |
| Mirror | 11.2, 12.2, 10.9 | 27.7, 27.9, 26.4 |

A sender that eight such historians shared took 6.1, 6.3 and 6.2 for each. A plant on another machine adds a login each second, which takes about 10 ms.

The target of 5 for the sender, the receiver and the mirror together is missed. [The journal](a-quiet-receiver-and-mirror.md) says where the rest goes.

    scripts/lab up --dir DIR --receivers 1 --mirrors 1 --buffers-mb 16 --spool-mb 256
    scripts/bench-quiet --dir DIR --dir DIR_OF_0.5.1 --threads

The two labs ran side by side, from 45 s after their start, for three runs of 20 s. The load average was about 100 on 32 cores.
The sender's figures are from a lab with `--historians 8 --shared-link --link-mbit 200`, four minutes after its start, for three runs of a minute.

## A second site, before 0.6.0

These ran on one machine of 32 cores that was overloaded two to five times, so every lag is too long. The line was a relay with a delay and a rate, and lost nothing.

| Case | Target | Measured | 0.5.1 |
|---|---|---|---|
| Times that each byte crosses 32 Mbit/s and 30 ms, from three receivers, at 2 MB/s | About 1 | 1.07, 1.06, 1.06 | 3.07, 3.75, 3.16 |
| Seconds of lag there after 40 s | | 0.2, 0.7, 0.2 | 14.0, 20.7, 16.2 |
| p99 in ms at peak, 80 ms away on 132 Mbit/s, which is twice the packed WAL | 500 | **758** with three mirrors, and **694, 629** with one | Not run |
| The same with three mirrors and no limit on the line | 500 | 496 | Not run |
| Seconds to rebuild 234 MB from a near sibling, with a third 80 ms away | Within a fifth of the next row | 2.5, 3.6, 2.5 | 82, 72, 73 |
| The same with the third nearby | | 3.7, 3.5, 2.5 | Not run |

At peak the slowest commits followed a checkpoint, whose page images filled the line for 1.4 s. A mirror at the first site had a p99 of 319 and 315 ms in the runs with one far mirror.
In three more runs the machine managed only 28 to 33 MB/s, and p99 was **1,998, 851 and 1,018** ms, against 613, 627 and 423 at the first site.

Nearby, each release had three receivers and a mirror behind one sender, at the same time and at 21 MB/s:

| Nearby, ms | Measured | 0.5.1 beside it |
|---|---|---|
| p50 | 31, 33, 23 | 30, 35, 21 |
| p99 | 600, 664, 659 | 658, 764, 714 |
| p50 when each receiver loses 3% more, one is killed and another frozen | 33, 43, 26 | 36, 44, 25 |
| p99 then | **971, 1,341**, 810 | 772, 1,167, 828 |

    scripts/bench-far --line-mbit 132 --seconds 40 --seed 5

The far mirrors follow one receiver with no fibre, which follows the first site's three. With `--direct`, each fetches across the line itself.
The other cases are those of `tests/e2e/shipping/test_far_apart.py`, at the sizes and distances that the table gives.

## A base copy on disks, before 0.6.0

[A copy](../docs/copy-on-disks.md) of 992 MB that do not pack was exported and imported on an idle machine of 32 cores. The plant, the copy and the receiver shared one fast disk, and no slow disk was measured.

| MB/s | Target | Measured |
|---|---|---|
| `dd` writes | | 2,164, 2,030, 2,253 |
| `pgdiode export --copy` | 80% of `dd` | **229, 368, 367** |
| `pgdiode import` | 80% of `dd` | **304, 290, 282** |

    scripts/bench-copies --dir /var/tmp/lab --disk /var/tmp/disk --noise --megabytes 1000

An export's time includes its checkpoint and the wait for its WAL. `copy.max_mb_per_s` was 1,024, which is itself below the target on this disk.

## Short queries, before 0.6.0

On PostgreSQL 17, twelve kinds of short query took 0.83 to 1.10 times a stock standby's CPU time, against a target of 1.10. That is one run, and its noise reached 15%.

## The past, before 0.6.0

[A vault](../docs/past.md) and pgBackRest 2.45 got the same database of 2 GB, at least 2 GB of WAL, and one increment, three times. The vault took 0.58 to 0.59 of pgBackRest's space at zstd level 3, and 0.68 at level 9.
With its default of a snapshot every 15 minutes, it may store more than daily increments do. Later releases of pgBackRest have increments by block, which were not tried.

A restore is timed from the command to the first right answer. The database grew from 2 to 3.5 GB, in memory on an overloaded machine, and pgBackRest had four processes.
Each figure is the median of three runs, with their range.

| Restore, s | pgdiode | pgBackRest | A full scan afterwards |
|---|---|---|---|
| From the whole backup, over 1,400 MB of WAL | 7.2 (7.0 to 7.7) | 19.5 (18.2 to 24.0) | 3.0 against 1.0 |
| From a snapshot or an increment, over 600 MB | 4.4 (3.8 to 4.7) | 12.1 (11.0 to 12.3) | 4.0 against 1.1 |

Size adds only replay. In a later comparison, a restore from a snapshot took 3.3 to 4.1 s at 3.3 GB, and 3.7 to 3.9 s at 30.6 GB.

At 80 MB/s of WAL, a vault took about 0.4 core. Its mirror's p99 was 0.31, 0.31 and 0.28 s, as was that of a sibling without one. With the machine overloaded 16 times, they had **7.8** and 5.9 s.

### Through a hub

These are from `scripts/bench-moments`, on 32 cores that other work kept at a load average of 45 to 145. A server of the past gives way to all of that work, so an idle machine should be faster.

| Case | Target | Measured |
|---|---|---|
| A routed query, beyond a direct one, in ms | 0.3 | 0.06, 0.06, 0.13 |
| A routed `COPY` of short rows, as a share of the direct speed: the median of nine, and their range | 90% | **87%** (78 to 93) |
| The memory of 2,000 routed sessions, which all answered | | 3.4 GB on the hub, and 3.6 GB on the mirror |
| A moment's first answer at 2.9 GB, with 720 MB of WAL to replay, in s | 4, for 600 MB | 3.0, **5.5**, **4.8** |
| The next session's, in s | 0.2 | 0.04, 0.04, 0.04 |
| The worst moment between two snapshots, with 4.3 GB of WAL to replay, in s | 30 | **40**, **33**, **46** |
| The mirror's p99 at 10 MB/s of WAL, in s, while four people keep opening and scanning new moments | 0.5 | 0.29, 0.36, 0.26. In the spells between: 0.04, 0.27, 0.26 |

The two slower first answers also waited for an earlier server's files to be removed, which a login no longer does. A database of 30 GB has not been tried through a hub.

The worst moment's plant reached only 23 MB/s, and made a checkpoint every 2.2 GB. A snapshot starts at a checkpoint's start, and serves only moments after its end. So the worst moment replays about two checkpoints' WAL, or `past.snapshot_wal_gb` and one checkpoint's if that is more.
A snapshot took about 40 MB, and 5% of the WAL since the last. So by extrapolation, one every 2 GB makes a vault a tenth larger than one every 20 GB. That costs nothing below 2 MB/s of WAL, where the 15 minutes come first.

    scripts/bench-past --parts size
    scripts/bench-past --parts restore
    scripts/bench-past --parts lag
    scripts/bench-moments --dir /var/tmp/lab --parts routes sessions first worst
    scripts/bench-moments --dir /var/tmp/lab --parts snapshots lag --max-wal-mb 512 --spool-mb 512 --lag-mb-s 10 --replay-megabytes 300 --retain-seconds 10

pgBackRest has zstd 3, bundling and asynchronous fetching, and its server runs without `fsync`. pgdiode's time includes letting a reader in by today's rights.
The load average on 32 cores was 40 to 90 for the restores, and 72, 103 and 523 for the three runs of lag.

## Operators' tasks, before 0.6.0

A small plant was [rebuilt](../docs/rebuilding-a-plant.md) 20 times, and its mirror was `live` 2.3 to 5.0 s after each new sender's start.

A site of 14 historians with a hub takes 40 commands, apart from the link and the plants' accounts. On a lossless link and one shared machine, a fifteenth was `live` after about 20 s. The others' p99 was 30, 29 and 27 ms before it, and 48, 31 and 30 ms while it joined.

pytest --full -s tests/e2e/postgres/test_pg_rebuilt_plant.py -k pg18-20
    pytest --full -s -m long tests/e2e/sites/test_site_guides.py

## The hub, before 0.6.0

`scripts/bench-everyday` times 26 everyday queries over 4 historians of a million readings. The *floor* is the plant's own form of a query, sent to all mirrors at once, and `postgres_fdw` gets that form under a hand-written `UNION ALL`.
These are from three runs on PostgreSQL 15, on 32 cores with a load average of 80 to 175.

| Case | Target | Hub | 0.5.1 |
|---|---|---|---|
| The 26, as a geometric mean of the ratio to the floor | 1.5 | 1.47 to 1.48 | 24 |
| The worst of them, which is now an extract of 574,000 rows | 3 | **4.3 to 5.7** | 3,700 to 4,500 |
| Speed beside `postgres_fdw`, by geometric mean | 6 | **4.8** to 6.4 | 0.3 to 0.4 |
| A point look-up, in ms. `postgres_fdw` takes 0.7 to 1.0 | 1.3 | 0.8 to 1.1 | 1.1 to 1.4 |

[The journal](pushdown-by-one-rule.md#the-26-queries) has each query. The figures below are from `scripts/bench-hub`, before joins ran on the mirrors.

The hub and `postgres_fdw` under `UNION ALL` took turns on one overloaded machine of 32 cores. It ran 14 historians of 100,000 readings, and listed each several times to make 200.
Times are in ms. They are the median, and in brackets the worst, of 21 runs, or of 3 to 5 for faults, first queries and slow cases.

| Case | Historians | Target | Hub | `postgres_fdw` |
|---|---|---|---|---|
| A point look-up | 14 | 1.7 | 1.5 (2.1) | 1.7 |
| Top 20, which takes each mirror 51.6 | 14 | 60 | 60.0 (65) | 745 |
| | 200 | 80 | **85** (106) | 10,507 |
| An aggregate of the same cost | 14 | 60 | **63** (72) | 68 |
| | 200 | 80 | **90** (102) | 277 |
| A join with a local table | 14 | 60 | 24 (41) | 3,018 |
| | 200 | 588 | 284 (339) | Not run |
| A session's first query | 14 | 150 | 68 (87) | 338 |
| | 200 | 1,000 | 319 (508) | 4,522 |
| A query after its mirror was killed | 14 | 100 | 17 (21) | Not run |
| The same, but frozen | 14 | 3,000 | 2,750 (2,755) | Not run |
| Queries of 0.5 s that fail while all plants vacuum | 14 | Under 1% | 0 of 120 | 36 of 120 |
| p99 with 2,000 sessions, of which 100 query every 5 s | 14 | 2,000 | 120 | Not run |

The join's target is twice the hub's time with the join's keys written into the query. That form takes `postgres_fdw` 54 and 722 ms.

    scripts/bench-queries --dir /dev/shm/queries
    scripts/bench-everyday --beside PROGRAM_OF_0.5.1 --fdw --tags 200
    scripts/bench-hub --hub-bin /usr/lib/postgresql/18/bin

The hub's machine had a load average of about 70. [The journal](a-wrapper-for-all-historians.md#why-an-aggregate-of-200-misses-80-ms-here) traces its misses to waiting for a core.

## History, before 0.6.0

`pgdiode history pack` packed 5.1 million of the lab's readings on two cores of an idle machine at 470,000, 426,000 and 508,000 a second, with the restore included. The target is 300,000.
Each took 5.3 bytes, against a target of 6.

The rest was measured at a load average of about 100 on 32 cores. There it packed 340,000, 340,000 and 218,000 a second, and the mirror's p99 lag was 25, 286 and 319 ms meanwhile, against 16, 254 and 245 ms just afterwards.
The queries read a year of 150 tags: 7.9 million rows, or 25 MB of files. Each figure is the range of three runs on the mirror, in ms.

| Query | Plain, indexed rows | History | Target |
|---|---|---|---|
| One tag's year, by day | 85 to 108 | 143 to 208 | No slower: **missed** |
| The same, by a join on its name | 77 to 116 | 139 to 202 | |
| One tag's year, with nothing cached | 748 to 1,114 | 337 to 543 | Ten times as fast: **missed** |
| All rows, by tag | 1,324 to 1,416 | 1,065 to 1,151 | Twice as fast: **missed** |
| The same, with two parallel workers | 481 to 513 | 428 to 483 | |
| Planning and reading one day of seven years' files | 0.2 to 0.4 | 1.3 to 1.7 | 50 |

For aggregates over years, [read the files](../docs/history.md#read-the-files) with DuckDB.

    scripts/bench-history packing --dir /var/tmp/history --megabytes 400
    scripts/bench-history queries --dir /var/tmp/history --tags 150

The first packs a whole table as a first start does, in days of a minute, while the plant writes 1 MB of WAL a second.
In the second the plant keeps a whole year, so each query runs with history off and on in turn, and must give the same rows. The last 28 days come from the table either way.

# Runs before 0.6.0

These stood in the manual until the same cases [were measured with 0.6.0](release-0.6.0-on-separate-machines.md). *Measured* is 0.5.0 or 0.5.1 in the first and third parts, and an early build of 0.6.0 in the others.

## Beyond memory, beside 0.4.0

Each mirror had 4 cores, 4 GB of memory, 18.5 GB of old data, and a disk capped at 250 MiB/s and 3,000 IOPS. Its scrub ran at the pace of 1 TB.
Each run had two mirrors of this release and two of 0.4.0 behind one sender, and a cell gives the worse of the two.

| Case | Target | Measured | 0.4.0 |
|---|---|---|---|
| p99 in ms at 52 MB/s, with autovacuum | 500 | 378, 353, **924** | 1,614 to 2,625 |
| The same with 8 trend queries and a report | 1,000 | **1,451, 1,760**, 452 | 38,889 to 70,948 |
| p99 in ms at 22 MB/s, with 32 trends and 3 reports | 1,000 | 384, **1,011**, 451 | 6,438 to 27,791 |
| The same with 256 trends | 1,000 | 510, 411, 319 | 1,068 to 7,472 |
| Seconds to replay a vacuum of 2.1 GB that [must read each page](../docs/performance.md#vacuums) | 10 | 9.0, 9.9, **10.7** | 48 to 49 |
| Seconds until a first copy is `live`, with `copy.max_mb_per_s` lifted | 120 | 91, 92, 89 | 165 to 167 |
| The same from a sibling, over a network of 61, 225 and 232 MB/s | 120 | **191, 137**, 120 | 274 to 409 |
| p50 in ms of the worst of 14 uneven historians, at 57 to 66 MB/s | 25 | **34, 88, 34** | 97 to 214 |
| Their p99 | 450 | 427, **4,804, 518** | 644 to 4,581 |

The first copies, and 0.4.0's copies from a sibling, are from [an earlier round](beyond-memory-side-by-side.md). Its worst p99 with 32 and 256 trends was **2,869** and **1,139** ms.

With 8 cores and 32 GB on the same disk, one historian at 120 to 136 MB/s, half of it without an index, had a p99 of 485, 386 and 416 ms, against a target of 500.
With the primary and the sender on separate machines, both releases had **2.5 to 17 s**, and the delay arose before the mirrors.

In one run with 10 TB of sparse files in memory, a mirror started in 1.3 s, or 6.2 s after `kill -9`. pgdiode used at most 259 MB of memory.

[`scripts/bench-large`](../docs/internals/lab.md#a-database-beyond-memory) ran with 1 GB of buffers on each mirror. Disks were capped from outside the virtual machine, and no real disk was measured.
[The journal](replay-first-at-the-disk.md) has the seeds and the builds. This adds 10,240 sparse files of 1 GB to a mirror:

    scripts/bench-page-map --seconds 80

## Vacuums on an uncapped disk

A plant vacuums a table of 2 GB at full speed, while 5 MB/s of other commits are timed over the standard link. The table is in none of the mirror's caches, except for 256 MB of buffers.
The disk was not capped, and the machine was overloaded. The target is a p99 of 500 ms.

| The vacuum | p99, ms | 0.5.1 | MB read | 0.5.1 |
|---|---|---|---|---|
| [Only marks the pages](../docs/internals/vacuums.md), on a plant without checksums, in 2 s | 33, 332, 34 | 1,267, 2,040, 1,671 | 0 | 2,000 |
| The same with checksums, which logs 2 GB of images in 22 to 26 s | **547** | 274 | 1 | 202 |
| Freezes pages that were written since the plant's checkpoint, in 18 to 20 s | 31 | 55 | 1,843 | 1,753 |

Freezing such pages still reads and writes them, at about 4 s for each GB on the capped disk. Commits wait if the plant freezes faster than that. A table of 20 GB has not been measured.

    scripts/bench-vacuum --dir /var/tmp/lab --beside PROGRAM_OF_0.5.1

For the other rows add `--runs 1`, and `--checksums` or `--case freeze`. The load average was 67 to 114 on 32 cores. A burst of loss that falls into the vacuum adds 300 ms.

## 200 historians with 0.5.1

These are figures of 0.5.1, and have not been measured again. They ran on 12 to 17 machines of 8 cores, with files in memory. A p99 is that of the worst historian.
With one sender, the link had 1,250 Mbit/s. The target is 200 MB/s on twice that, which its machine's network could not carry.

| One sender | WAL, MB/s | Target | Measured |
|---|---|---|---|
| Seconds until all mirrors are `live` | | 180 | 57 |
| p99, ms | 57 to 63 | 500 | **642, 506**, 447 |
| p99, ms | 110 to 116 | 500 | **12,201, 15,141, 13,933** |
| p99, ms | 200 | 500 | **Over 73,000** |
| p99 of 50 historians that get a flood of writes | 83 to 96 | 3,000 | **5,116, 28,112**, 1,385 |
| p99 of the others meanwhile | | 500 | **4,653, 20,166, 977** |
| The slowest commit when the sender stalls for 1 s, ms | 56 to 88 | About 1,000 | 1,497, **9,808**, 1,671 |
| The same for the receiver | | About 1,000 | 1,098, 1,167, **4,707** |
| The sender's memory, MB | | 512 | **639 to 793** |

With a sender for each historian, they divided 2.5 Gbit/s:

| 200 senders | WAL, MB/s | Target | Measured |
|---|---|---|---|
| Seconds until all mirrors are `live` | | 180 | 31, 41 |
| p99, ms | 190 to 220 | 500 | **5,128, 884, 1,637** |
| p99, ms | 233 to 247 | 500 | **2,141, 3,921, 3,233** |
| p99 of 50 that get a flood | 324 to 353 | 3,000 | 2,390, **11,475**, 2,184 |
| p99 of the others meanwhile | | 500 | **1,824, 3,754, 3,665** |
| The receiver's memory, MB | | 512 | 417, or **539** in a flood |

With a receiver for each sender too, and rates near those that `pgdiode plan` advises, p99 at about 210 MB/s was **1,653, 513 and 1,322** ms.

    scripts/lab create --dir DIR --historians 200 --shared-link --receivers 1 --mirrors 1 --buffers-mb 32 --link-mbit 1250 --spool-mb 256 \
      --initdb-args=--wal-segsize=4 --primary-setting max_wal_size=1GB --first-port 11000 --tunnel --host ...
    scripts/bench-fleet --running --dir DIR --historians 200 --skew 1 --tags 2000 --poll-ms 20 --bursts 0 --wal-mb-s 50 --seconds 60 --seed 4341

That is [a lab on several machines](../docs/internals/lab.md#on-several-machines). The sender and the receiver had one each, the primaries five and the mirrors five. Their hosts withheld up to 2.4 cores of a machine.
Every run has a checkpoint of each historian, and all change partitions together every 30 s. A quiet historian's p99 is its slowest commit. The flood is `--disturbed 50 --disturbance-noise-mb 250`.

For 200 senders, which shared seven machines with their primaries, add `--own-senders --link-mbit 2500`, and `--wal-mb-s 200 --swap-seconds 1000`. The k-th busiest had a `link.rate_mbit` of 4 + 300/k.
For the flood it had 3 + 190/k, and 20 more if it was hit. [The journal](two-hundred-historians.md) has the seeds and the builds.

## Restarts on an uncapped disk

These are the seconds for which a mirror at peak answers no reader, and then until it is `live`, both from the event. The two releases followed one plant on an idle machine of 32 cores, with an uncapped disk.
Each event came 2.3 GB of WAL after the plant's checkpoint.

| Event | Target | Closed | Until `live` | 0.5.1: closed | Until `live` |
|---|---|---|---|---|---|
| `kill -9` of pgdiode | 3 | **3.4** | 3.4 | 6.8 | 6.9 |
| A crash of PostgreSQL | 7 | 2.7, 3.0, 2.6 | 2.8, 3.1, 2.7 | 11.1, 12.0, 11.1 | 11.5, 12.3, 11.8 |
| All its processes are killed, and the page cache is emptied | 7 | 4.2, 3.9, 3.3 | 6.0, **7.5**, 4.1 | 13.9, 13.9, 14.2 | 14.0, 15.7, 14.2 |

In one run on an overloaded machine, a stop and a start closed a mirror for 1.6 s, against a target of 2 and 1.5 for 0.5.1.
The targets are for the capped disk, on which these times have not been measured, nor has an update of PostgreSQL. There, a crash [without a waypoint](../docs/internals/waypoints.md#when-there-is-none) closed a mirror for 128 to 160 s, 13.7 GB after the checkpoint.

With 127,000 hot index leaves at 26 MB/s, one run of the last event closed a mirror for 9.2 s. A million leaves have not been measured.

These are the costs of waypoints for each 50 MB of WAL, between checkpoints and once 1 GB of buffers are full. The mirror had an uncapped device of its own on an overloaded machine, and each figure is one run. That device lay on a disk that others kept busy, so the lag says little.

| Cost | Target | With waypoints | Without |
|---|---|---|---|
| Write requests | No more | 1,430, 1,688, 1,545 | 2,013, 1,648 |
| MB written | 30% more | **70, 70, 68** | 58, 49 |
| The mirror's memory, MB | | 116, 149, 94 | 74, 77 |
| p99 on a lossless link, ms | 50 more | **304, 738**, 55 | 100, 182 |
| Seconds closed by `kill -9` afterwards | 3 | 2.0, **4.9**, 2.0 | 7.3 |

    scripts/bench-restarts --dir /var/tmp/lab --beside PROGRAM_OF_0.5.1 --seconds 45 --retain-seconds 0 --events power-cut crash
    scripts/bench-restarts --dir /var/tmp/lab --beside PROGRAM_OF_0.5.1 --seconds 45 --retain-seconds 0 --events kill --runs 1

Both mirrors shared the plant's disk, and were struck together. The time of 0.5.1 grows with `--seconds`. The stop is from `--events stop --retain-seconds 15`, at a load average of 60 to 117.

To count what waypoints cost, give `--mirrors-on` a device that nothing else uses, and run with and without `--no-waypoints`. [The journal](waypoints.md#what-they-cost) has the runs, and [the load of many hot leaves](late-images.md#results).

## Lag at peak, before 0.6.0

The plant, three receivers and two mirrors shared one fast disk on an idle machine of 32 cores. The database fitted in memory, and the two releases took turns.

| The worse mirror, ms | Target | Measured | 0.5.1 |
|---|---|---|---|
| p50 | 6 | **9.3, 10.3, 10.5** | 10.0, 9.3, 11.2 |
| p99 | 260 | **314, 313, 296** | 313, 312, 317 |
| p99.9 | 315 | **354, 342, 330** | 325, 319, 328 |
| p50 with one receiver killed and another frozen | 50 | 10.0, 10.3, 11.0 | 9.3, 10.4, 10.2 |
| p99 then | 500 | 299, 315, 314 | 313, 314, 314 |
| p99.9 then | 1,000 | 321, 323, 325 | 323, 324, 323 |

The first three targets are close to what the link allows, and the promise is a p99 under 3 s.

| The cost, without faults | Target | Measured | 0.5.1 |
|---|---|---|---|
| The sender's cores | 0.6 | **0.72, 0.76, 0.77** | 0.81, 0.74, 0.80 |
| The sender's memory, MB | 512 | 404, 384, 385 | 380, 324, 350 |
| A mirror's cores, without its PostgreSQL | | 0.64, 0.67, 0.67 | 0.64, 0.60, 0.64 |
| Its memory, MB | 512 | 269, 272, 274 | 95, 97, 87 |
| IOPS of the plant and all nodes together | | 5,100, 5,000, 5,000 | 3,600, 3,700, 3,500 |

Those runs had all of a waypoint's images pass through the mirror's memory, which they [no longer do](../docs/performance.md#restarts), and were too short for 0.5.1 to fill its buffers and begin writing.

hairgap, a one-way transfer tool, had a p99 of 1,564, 1,597 and 1,641 ms and a p50 of about 630 with this load and link, without any disk or replay.
It [was measured](#beside-others) on 8 cores beside pgdiode 0.1.0, whose p99 was 341 to 362, and has not been run beside this release.

    scripts/bench-lag --case peak --mirrors 2 --spool-mb 2048 --seconds 45 --seed 90317
    scripts/bench-lag --case faults --mirrors 2 --spool-mb 2048 --seconds 45 --seed 90317

Each release ran from its own checkout. A run had a checkpoint and six bursts, but the one with a p99 of 296 ms had five. In the third round of `peak`, the host withheld 0.2 core from this release and 0.9 from 0.5.1.
Many of the IOPS are for each mirror's sync before it shows a commit.
