# No timer on the way

## The problem

The median commit took 20 ms to show, and plain streaming takes 2.6. Stamping each stage found 5.7 ms in the sender's 10 ms frame timer, 3.1 in the 5 ms pause between
questions to the plant, and more downstream, where every stage then handled four commits at once. With a synchronous standby, a pause of 20 ms between our commits added 14.

## What each change gave

An 8-core machine cannot carry the peak, so these runs have its 400 commits a second with two fifths of the rows:

    scripts/bench-lag --mirrors 1 --spool-mb 1024 --wal-mb-s 20 --batch-rows 400 --bursts 0 --seconds 50 --diode-args=--burst-min-gap-ms=10000

Each pair ran in turn on one machine, some for 25 or 40 s. The machines differ by up to two times, and each drifts by a tenth or more between runs.

| Change, on top of those above it | p50 in ms, before and after | Cores of the sender, or of one thread |
|---|---|---|
| Cut when the WAL at hand has been read (82df59e) | 17.2, 8.5. 21.2, 12.7. 42, 34 | 0.32, 0.32. 0.47, 0.53. 0.58, 0.64 |
| Ask at once, in one round trip (dc5b4f1) | 8.5, 5.1. 12.7, 11.0. 34, 31 | 0.32, 0.44. 0.53, 0.63. 0.64, 0.67 |
| The same, with a synchronous standby, and counting the first change | 39 to 51, 22 | 0.40, 0.56 |
| Seal with ipsec-mb (e08a814) | Within the noise | The link's thread: 0.220, 0.203. 0.243, 0.208. 0.231, 0.173. 0.228, 0.196. A receiver: 0.02 to 0.05 less |
| Ask on the thread that awaits the answer (116afcc) | 10.8, 10.3 | 780 fewer wake-ups a second, and 30 fewer when quiet. At peak 0.594, 0.580, which is within the noise |
| Let waves that can wait leave with something else (7f9120d) | Within the noise | The link's thread: 2,040 wake-ups a second, then 1,620. 0.198, 0.175 |

The second change costs the most CPU, though not by its questions. The old pause had been bunching commits, so only now does each get its own frame.

At peak on an idle 32-core machine, with three receivers and three mirrors, 6020584 and ce393e5 ran in turn on seeds 6101 to 6103. The latter also has
[early waves](early-waves.md) and quicker replay, and not yet the cheaper frames in the mirror.

    scripts/bench-lag --case peak --spool-mb 1024 --bursts 0 --seconds 50 --retain-seconds 30 --diode-args=--burst-min-gap-ms=10000

| | 6020584 | ce393e5 |
|---|---|---|
| p50, ms | 34.1, 25.5, 24.5 | 9.1, 9.2, 9.3 |
| p50 with `--synchronous-standby`, one mirror, for 10 s | 39.8, 38.4, 37.9 | 10.4, 10.0, 10.4 |
| Cores: sender; receiver; mirror | 0.63 to 0.66; 0.27 to 0.29; 0.43 to 0.45 | 0.72; 0.42; 0.63 |

## Choices

**A frame ends where the cleared WAL ends.** The stream says how far the server has flushed, so the sender knows whether more is coming, and needs no timer to guess.
When it is busy, each answer clears more, and frames grow. On the 8-core machines at peak, a sender took the same 0.6 core before and after.
All of this rests on the source's word. The headroom benchmark's stand-in for a server always claimed to have no more, so each message became a frame on one thread, and 8 cores carried 115 MB/s. Saying what it has, they carry 366.

**A limit on the average, not a pause.** A sender cannot see a mirror run short of CPU, and must not load the plant without bound. But a pause delays every commit that follows another closely.
`Allowance` saves idle time, so it bites only beyond 1,000 frames or questions a second, or 250 commits of ours.

**One round trip.** The setting had been read after the positions, since a session takes in a reload only between commands. But WAL that the stream has announced was flushed before the question, so one command will do.
Trusting an answer for a millisecond or two would need none. It was not built, since a reload must count at once.

**A commit of ours for each flush of the plant's.** PostgreSQL waits for a standby only in a commit that has a transaction number, so there is no cheaper proof. The primary took 0.1 to 0.4 core more, of 3.4, as the lag fell by 28 ms.

**ipsec-mb's public interface**, which picks code for the processor and tests itself. It adds 10 MB to the program. Calling its VAES functions by name would link less, but its header does not declare them.

## What is left

By `perf`, with small frames and before the last two changes: zstd 21% of the sender and the rest of the log's thread 32%, the link's thread 27%, repair 9% and clearance 8%. No function of ours outside the packer has over 2%.
The kernel's part of the link's thread is mostly waking, at 30 to 40 µs a time on these virtual machines. The pacer promises no more than 64 kB back to back, which at peak means 1,400 wake-ups a second at least.

| Aim | Figure, with 6020584's first | What holds it there |
|---|---|---|
| No more CPU at peak | A tenth more in the sender | Four times the frames, and two more waves |
| 150 wake-ups a second when quiet | About 275, then 225 | 95 are the pacer's windows of 10 ms on a 10 Mbit/s link that repair keeps busy. 50 are reading WAL, and the other 80 are eight threads' ticks |
| Half the CPU for 14 historians | At 10 MB/s in all: 0.71, 0.68, 0.77, then 0.74, 0.82, 0.80. p99 fell from 340 to 345 ms, to 286 to 326 | Not profiled |
| Cheaper repair | Only its sealing and pacing | See below |

Repair sends 4.4 times the log, and each cut in that heals outages later. Sending a blend's source symbols as they are would spare making most of its fountain symbols, but not the solve. By the profile that is under 0.01 core, for a new format, so it was not built.
Nor were later waves that span several frames. With frames of 12 symbols they would save about a tenth of the live packets.
