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
