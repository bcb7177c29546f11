# Two hundred historians

## The problem

A lab of 200 historians on one sender was not up after 7 minutes on an idle machine of 32 cores. The sender had 2,228 threads, so we
suspected the threads, and expected to rewrite the sender and the receiver around event loops.

## The profile and the limit

These are thousandths of a core for each of 16 idle historians, in single samples on a busy machine.

| | 0.4.0 | Now |
|---|---|---|
| Sender | 25.6 | 7.9 |
| Of that, the monitor | 9.9, and about 5 in threads that only logged in | 0.7 |
| Receiver | 8.1 | 6.4 |
| The plant's PostgreSQL | 45 | 4.0 |

The profile did not blame sleeping threads. It blamed work that was repeated though nothing had changed: a whole inventory, with time zones,
every 5 s, and 0.7 logins a second. An idle historian must sign and verify five beacons and one frame a second, and ask three questions. We
estimate that at 1.5. **The target of 5 for sender and receiver together is missed.** What is left is flat: the receiver answers its mirror 30 times
a second (2.8), opens packets (2.6), and the sender repairs, sends, and tells the server its position ten times a second.

## The options

| Option | Result | Verdict |
|---|---|---|
| Survey when the WAL shows a change to the catalogs, and let the question for the WAL's end show a reload | Nearly all of the gain above. With pgaudit, the plant logs 42 MB a day in place of 800, not counting the rights that are read each minute | Chosen. An idle plant is asked every 550 ms in place of 200, which adds to its mirrors' age |
| Watch time zones by their files alone | Most of the plant's gain | Chosen only where the server provably sees the same files. Elsewhere the limit of 5 s needs SQL, so **a remote plant or the packaged service gains much less** |
| Periodic work as tasks on shared workers, which multiply when tasks wait | 360 threads fall to 226 with 16 historians. The receiver's periodic work falls from 0.9 to 0.6 | Chosen |
| The link asks only those historians that have news or a wave due | Not measured by itself | Chosen |
| Coroutines for the streams and sessions | A thread that waits for a socket costs no CPU, and each message would still cost a wake-up | Not built |
| All of that, with one arena of `malloc` | 200 were not up after 180 s, on a machine that was 75% idle | We had guessed that less work would be enough |
| The same with 8 arenas, and with 13 | Live after 80 to 96 s in four runs, and after 88 s in one | Chosen: one more arena for each 28 historians |
| jemalloc | | Not tried. It is a new dependency |

## Memory is still over its target

With 72 historians that each had a backlog of 32 MB, the sender took 628 MB in one arena. We then let only eight frames be packed and six blocks
be encoded at once, and made frames and segments smaller with the number of historians. With those changes it took 767 MB in three arenas and 726 in five, and 200 historians took 955 in 13. Each is one run.
So memory got worse, and we did not separate the arenas from those limits. The limits on waiting frames, waves in flight
and the two kinds of repair are separate, and add up to more than 512 MB. They need one budget.

## Lag at 200

    scripts/bench-fleet --historians 200 --wal-mb-s 60 --skew 1 --tags 2000 --batch-rows 200 --poll-ms 20 --receivers 1 --mirrors 1 \
      --buffers-mb 32 --link-mbit 2500 --spool-mb 256 --initdb-args=--wal-segsize=4 --primary-setting max_wal_size=256MB --dir /dev/shm/fleet

On an idle machine of 32 cores, with `net.core.rmem_max` at 128 MB, all mirrors were `live` after 87, 80 and 80 s, of which about 30 went on making the primaries.
That machine cannot carry the load: PostgreSQL alone takes over half of it, and lag grows without end. These lighter runs had `--poll-ms 50 --bursts 0`.
Each is one run of 30 to 45 s, just after the start, with a checkpoint of every historian.

| Further options | Cores busy | The worst historian's p99 | Sender | Receiver |
|---|---|---|---|---|
| `--wal-mb-s 10 --link-cores 6` | 22 | **2.8 s** | 3.1 cores, **924 MB** | 1.2 cores, 223 MB |
| `--wal-mb-s 20 --link-cores 6 --disturbed 50 --disturbance-noise-mb 100` | 30 | **28 s** where it hit, and **22 s** elsewhere | 3.4 cores, **907 MB** | 1.4 cores, 253 MB |
| `--wal-mb-s 20 --own-senders --link-mbit 100` | Not measured | Live after 90 s, but under load **over 100 s and rising** | | |

All miss 0.5 s. PostgreSQL and the mirrors' own processes take two thirds of a full machine. But one run
reached 2.8 s with a third of the machine idle on average, and we did not find why. In another, without cores of its own, the link's thread got under 0.1 core.

## Why a short stall cost 10 to 20 s

We froze one process of 0.4.0 for 1 s in every 5, with three historians on a link that was over 80% full, and `net.core.rmem_max` at 4 MB.

    scripts/bench-fleet --historians 3 --wal-mb-s 16 --link-mbit 100 --receivers 1 --mirrors 1 --seconds 45 --bursts 0 \
      --diode-args=--burst-mean-gap-ms=3000 --fault freeze:h1-receiver-1@8+1 --fault freeze:h1-receiver-1@13+1    # and so on

| Frozen | Packets that a socket dropped | p99, s |
|---|---|---|
| The sender | 0 | 2.7 |
| The receiver | 11,137 | 10.4 |
| The test diode | 1,520 batches | 16.7 |

So a stall is cheap until a socket overflows. That is an outage beyond the loss budget, and a full link repairs slowly. The receiver now asks for a
socket four times as large, which the package allows, and its service has a higher CPU weight. A longer stall still costs a repair.

Reading the sender showed two more ways to a hole, which unit tests now cover, but which we have not seen in a run. A wave that was made and
then held up left too close to the next, so that one burst could take both. And a stall could spread a frame's waves over two bursts. The link now puts the next wave
off in the first case, and adds a wave in the second.

## The question for separate machines

One machine of 32 cores is full at 20 MB/s, so it cannot tell pgdiode's delays from waits for a core. With primaries, the sender, the receiver and
mirrors on machines of their own, at which stage does a slow commit of 200 historians wait, at 10 and at 200 MB/s, and what holds the sender's memory?

By the figures above, that takes about five machines of 8 cores for primaries, five for mirrors, and one each for the sender and the receiver.
Two machines must first show whether the network between them can carry 2.5 Gbit/s in packets of 1,472 bytes, and at what cost in CPU.

### The limits of those machines

The largest have 8 cores. Their network carries 341 MB/s of TCP for 1.3 cores at each end, and lost 15% of 300 MB/s of UDP. So the test diode got a TCP tunnel.
One sender at the target would take in 200 MB/s and send 312, which that network cannot carry. **So one sender was measured at a quarter to a half of the target, on 1,250 Mbit/s.**
The hosts also withheld up to 3 of a machine's 8 cores, and each set of machines differed in speed. Figures from different sets are only a rough guide to what a change gains.

Bursts alone give each frame that meets one 320 ms. A quiet historian makes about 90 commits in a run, so its p99 is its slowest commit.
That leaves 180 ms for everything else, of which the benchmark's polling takes 20.

| The sender's cores at 130 to 140 MB/s | Limit | Measured |
|---|---|---|
| Reading, packing, hashing and signing WAL | 0.43, with sending | 1.35 |
| The link's thread | | 0.4 |
| Repair, beacons and syncs | | 0.6 |
| Inventories and rights of 200 remote plants | None is needed while nothing changes | 1.4, half of it in libpq's proofs of passwords. It was 2.1 |

### Where a slow commit waited

A temporary patch logged a frame's age at each stage: read from the plant, cut, first wave, second wave, opened by the receiver, fetched and stored by the mirror.
`perf` then gave the stack at each switch of the link's thread. As a load of 10 MB/s began, frames waited up to 1.1 s for their first wave and 1.5 s for their second, on a machine that was 40% idle.
At 200 MB/s the link sent only 123 Mbit/s. **So the unexplained 2.8 s was most likely the link's thread**, which waited for four things:

| It waited for | Evidence | Change | Gain |
|---|---|---|---|
| `malloc_trim()`, every 3 s, since the process was always over 300 MB | Waits of 130 to 290 ms for the first wave came every 3.2 s. The thread spent 0.7 s of 3 on arenas' locks | Each historian adds 2 MB to what counts as large, so a busy process trims once a minute | With the next row, no frame waited 50 ms at 55 MB/s, nor 135 at 107 |
| A core | It was runnable but not running for 1 s of 3. The pacer lets 62 kB go at once, so each late wake-up is link that is lost for good | The other threads keep off one core. Fewer threads pack or prove passwords at once | Not separated from the row above |
| Historians' locks, whose holders it had just preempted by being woken | 1 s of 3 in `NoteStall()`, which took all 200 locks after each slow send | Notify after unlocking. Lock only those that have news or were just served | That wait is gone from the profile |
| Its own sleep, on a full machine | It sent 250 to 400 Mbit/s with a backlog | It spins between batches while late waking has wasted a fifth of the link | See the next paragraph |

One more cause made any overload permanent. Beside a backlog, each historian's repair ranks with live frames, up to an equal share. With 200 uneven historians,
the busiest needs 34 equal shares, and we saw it get 132 kB/s, the same as the quietest. That guarantee now shrinks beyond 16 historians.
Together with the spin, and on the same machines, **p99 at 60 MB/s fell from 52 s to 0.64, 0.51 and 0.45 s**.

The surveys of remote plants also got cheaper. A zone's periods come as one value and not a row each, which took that step from 0.64 core to 0.17.
A database whose catalogs have not changed is not entered, which in a run with no load took 0.41 core to nothing.

### What failed

| Tried | Result |
|---|---|
| jemalloc | p99 was 0.48 s at 17 MB/s, but the sender took 849 MB and the receiver 348. It also deadlocks under libfaketime, which the tests need |
| tcmalloc | The link's thread hardly waited for it, but they took 750 and 447 MB |
| A higher priority for the link's thread | It needs `RLIMIT_NICE`, which those machines did not allow. Not measured, and dropped |
| A pacer that lets 186 kB go at once | Not measured. Real diodes' buffers may rely on 64 kB |
| The tunnel under BBR, the machines' default | It carried about 1 Gbit/s, which spoiled three runs. It now asks for Reno |
| One budget that simply limited repair | Repair fell to 44 MB/s, in equal parts, and the busiest historians' holes were still open after 160 s. Waves wait for up to 3 s, so memory limits the rate |
| Live frames under the same reduced budget as repair | Waiting frames left their waves 60 MB. We suspected that of a collapse at 130 MB/s, but the next build collapsed too. Live frames keep the whole budget anyway |

### One budget for memory

A flow may grow while it holds less than a multiple of what is free, as in a switch's shared buffer, and less urgent uses stop at lower totals.
Repair's later waves go to unnamed files once a quarter of the budget is used, so repair is again limited by the link alone. That costs 0.14 core.
Encoding each wave afresh would need no file, but nine times the CPU.

With 200 historians the sender's peak fell from 757 to 813 MB, on such machines, to 639, and was 751 after runs that overloaded it. **That still misses 512.** These are three runs each, side by side on machines of their own:

| The sender's most MB | Before | After |
|---|---|---|
| 30 historians, each with a backlog of 32 MB | 664, 596, 626 | 465, 449, 487 |
| 72 of them | 714, 728, 729 | 556, 562, 581 |
| The first copies of 30 | 518, 507, 481 | 563, 551, 400 |
| The first copies of 72 | 673, 756, 771 | 672, 764, 771 |

So first copies gained nothing, though each now reads less far ahead. Nothing limits how many copies are packed at once, which is our next suspect.
By a heap profile of 24 historians, each holds 1 MB outside the budget: 0.36 for time zones, 0.32 in libpq's buffers and 0.17 for rights. Stacks add 0.13.
We take most of the rest for free memory that eight arenas keep. Sharing time zones among historians, and keeping waves in a pool outside `malloc`, were not tried.

### What still misses

[Performance](../docs/performance.md#200-historians) has the runs. All had the tracing patch. One sender had seeds 4341 to 4343, 4351 to 4353 for the disturbance (45 s), 4361 to 4363 for the stalls (22 s) and 4371 (45 s), in one lab.
The 200 senders had 4421 to 4423 and 4431 to 4433, with a build that lacked only the spin and the smaller guarantee, which a lone historian does not use. 0.4.0 had 4421, and was not `live` again in time for a second run.

In a disturbance, one sender read WAL up to 2.5 s late, and frames then waited as long again for the link's thread. So it lacks CPU, of which the surveys take a third. At 60 MB/s, the slowest commits met a burst together with a wait of 100 to 300 ms, at the sender or on a machine whose host withheld cores.

With 200 senders, the receiver's machine can take in only 2.5 Gbit/s, so each sender had a fixed part of that, down to 5 Mbit/s. The slowest commits waited at their own sender,
for up to 2.6 s, and did so every 30 s, when all 200 loads change partitions at once. WAL was also read up to 1 s late then, so the plants' machines were short of CPU. The receiver dropped nothing, and used under 3 cores.
[Larger rates](#more-machines-for-the-plants) were tried later.

A quiet historian still costs 0.047 core: 0.009 in the sender, 0.008 in the receiver and 0.031 in the mirror. The three wake 334 times a second, and a thread that
wakes to do nearly nothing costs 45 to 65 µs on that machine. So wake-ups alone are over the target of 0.01, and cheaper ticks cannot reach it: each loop must wait for events.
The mirror's largest items, in thousandths of a core, are listing its files (4.9), making its status 20 times a second (4.9), checking zone files (3.1) and listing its databases (1.8). None of this was changed.

## More machines for the plants

Do the misses remain when the plants have CPU to spare, and when senders need not divide one receiver's 2.5 Gbit/s? **They do.** These runs of `d9bcd49c` took 60 s each, on machines of 8 cores
whose hosts withheld up to 4.1. The plants' machines were at most 5.3 cores busy on average, and 6.5 in a disturbance. 0.4.0 was not run again.

They differ from the command under "Lag at 200" in `--bursts 0 --seconds 60 --swap-seconds 1000 --drain-seconds 60`, a `max_wal_size` of 1 GB, the tunnel, and the rates.
The test diode still made its bursts. Every answer was right, but in run 5104 nine mirrors had not caught up in time to be compared.

| Shape | Seeds | `--wal-mb-s` | WAL, MB/s | The worst historian's p99, ms | The median historian's |
|---|---|---|---|---|---|
| One sender, on 1,250 Mbit/s | 5101 to 5103 | 100 | 110, 111, 116 | 12,201, 15,141, 13,933 | 504, 721, 421 |
| The same with no partitions (`--retain-seconds 0`) | 5121 to 5123 | 100 | 121, 142, 133 | 11,010, 25,321, 18,523 | 1,246, 1,223, 843 |
| One sender, at the target | 5104 | 180 | 200 | Over 73,000 | 1,559 |
| 200 senders into one receiver. The k-th busiest has 5 + 265/k Mbit/s | 5201 to 5203 | 170, 170, 180 | 203, 190, 220 | 5,128, 884, 1,637 | 637, 373, 702 |
| 200 senders, with their own receivers on three machines. Each has 8 + 345/k, and every fourth 40 more | 5301 to 5303 | 180 | 216, 204, 209 | 1,653, 513, 1,322 | 293, 297, 325 |
| The same, with a disturbance that hits every fourth | 5311 to 5313 | 200 | 319, 314, 310 | 4,474, 1,941, 1,290 where it hit, and 1,585, 567, 1,985 elsewhere | 408, 330, 331 |

**Rates from `pgdiode plan` help.** For 450 ms after a checkpoint, it asks 352, 79, 23, 7 and 4 Mbit/s for the historians of rank 1, 5, 20, 100 and 200.
The rates 8 + 345/k follow that, with more for the quiet ones. They left 36, 2 and 7 historians over 500 ms, where the smaller rates left 116, 19 and 109. The receivers changed too, so the gain is not separated.
What remains is mostly one spell of 3 to 5 s in a run, which we did not trace. The single receiver's socket had dropped 89,970 packets by the end of run 5201, and dropped none later.

**One sender's limit lies between 60 and 110 MB/s.** Its lag rose about every 30 s, so we blamed the change of partitions and the surveys that follow it. That guess was wrong: it is no better without partitions.
Nor is its machine full on average. In 32 s of run 5101, these were the shares of `perf`'s samples:

| Idle | Reading and packing WAL | Tasks: surveys, repair and beacons | The link's thread | Confirming | Visits to databases | The machine's network and the test diode |
|---|---|---|---|---|---|---|
| 32% | 24% | 15% | 7% | 3% | 2% | 14% |

With a backlog, the sender used only 650 to 760 Mbit/s of its 1,250, and 477 at 200 MB/s. So we suspect the link's one thread again, and doubt that cheaper logins alone would help.
The kernel's network workers ran on cores 6 and 7, and 7 is the core that the sender keeps for that thread. Neither lead was followed up.
The sender took 692 and 726 MB for the first copies, and up to 793 under load.

## Two tries at the quiet cost

These are thousandths of a core for each of 8 idle historians on one link, from the scheduler's counts. Each pair of labs ran side by side on a busy machine, for three times 15 s.

| Design | The mirror, before | After | All three, before | After |
|---|---|---|---|---|
| `962ed06e`: list files from their directory's descriptor, and list a settled mirror's databases once a second | 34.6, 35.5, 35.8 | 28.9, 28.8, 30.3 | 53.9, 55.8, 58.5 | 48.0, 48.7, 52.7 |
| `0f6b1581`, on top of that: make the status and ask the receiver only twice a second, and read the certificate every 10 s | 27.1, 27.4, 26.5 | 18.3, 18.7, 19.1 | 44.8, 44.7, 44.1 | 34.3, 34.9, 37.6 |

Neither is in the product. The first came too late for the release, and its "before" was `d9bcd49c`, which also lacks some unrelated commits. It lets only four base copies be packed at once too, whose effect on memory was not measured.
The second weakens the bounds on a mirror's status, and only shows roughly what those loops could gain by waiting for events. It leaves over 220 wake-ups a second in about 30 kinds of thread.
So the target of 10 needs nearly every loop of all three programs to change.
