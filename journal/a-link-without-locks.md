# A link without locks, and a sender that sleeps

## The problem

[A sender that is short of CPU](a-sender-short-of-cpu.md) left three things open. The link's thread stood still for up to 0.8 s at a time, and a flood took up to 582 MB.
With a quarter of the CPU stolen, or in a flood, p99 was 2 to 3 s. And an idle historian woke the sender 115 times a second, for a hundredth of a core.

The figures for 200 historians are from `scripts/bench-crowd`, with the sender on 8 cores of an AMD EPYC machine, in runs of 12 s. A second run used the machine's other 16 cores.

## The link's thread

It took each historian's lock to choose packets, and under that the locks of the spool and of repair. It also made each frame's parity, and grew containers.
A pool of blocks spared it most calls of `malloc`, but not the locks, whose holders did call it.

| Option | Outcome |
|---|---|
| Keep the locks, and pass over a historian that is locked | Tried earlier, with no gain. It does nothing about allocation |
| Seal on the historians' threads, and pass finished packets | Not built. The key must be drawn just before the packets leave, or a snapshot that is resumed twice repeats a nonce |
| Choose a frame's waves as it is cut | Not built. The choice depends on the queue when the frame starts |
| Lend blocks through mailboxes, and link them into intrusive queues | **Chosen** |

A frame comes with the parity of one whole wave, since every choice of waves begins with that. The link makes any more into a buffer of six symbols, so waves that are parts need no more memory than whole ones.
Early waves were copies, and now share their frame's symbols. The link's thread wakes nobody when it returns a block: the historian's next call collects it.

Here both builds called `malloc_trim()` every 3 s. They are single runs, and the host withheld up to a quarter of the CPU in some. The new build also had the changes for idle historians.

| Case | Slowest pass, ms: before; after | MB: before; after |
|---|---|---|
| 196 MB/s, three runs | 236, 149, 187; 16, 17, 13 | 250, 242, 252; 226, 202, 239 |
| A flood, with the old stand-in for surveys | 509; 18 | 560; 498 |
| A quarter stolen, the same | 1,212; 52 | 345; 362 |
| 60% stolen for 6 s, the same | 984; 63 | 452; 374 |

The worst historian's p99 did not improve, since its frames were cut late. But far fewer historians passed 500 ms: 38 in place of 134 in the flood, and 58 in place of 186 with a quarter stolen.

## The miss was the benchmark's

The stand-in for surveys spent 50 ms of CPU for each historian every 5 s, as a `Task`. But the phases of tasks span only one second. So all 200 ran in the same second, each on a worker of its own,
and ten seconds of CPU stood in line with the logs. A profile showed three cores there. Without the stand-in, the same build had a p99 of 65 ms with a quarter stolen, and 47 to 53 ms in the flood.

Real surveys cost CPU almost only when a login proves its password, and at most two logins do that at once on 8 cores. The stand-in now takes those turns, with the same CPU in all.
**With that, the code from before these changes meets the targets too**, so they earn no credit for it. [Performance](../docs/performance.md#one-sender-short-of-cpu) has both.
The old stand-in remains a good overload, and the next section uses it.

The benchmark also flattered memory. Its mapped recording counted as resident, so the sender trimmed its heap every 3 s, which no real sender of that size does. Mapped files no longer count.
That is why the benchmark now shows 350 to 376 MB at 196 MB/s, where it showed 230.

## Past capacity

Each thread gets an equal share of the cores, so the busiest historian bears a shortage. Frames of 24 kB are cut, packed and signed at 141 MB/s on one core, and those of 256 kB at 220.
So while some log is short of CPU, the others cut every 120 ms in place of every 40, and leave their streams unread in between.
A nap ends only when the stream is drained, so a stale word on where the WAL ends cannot cost a second interval.

| With the old stand-in | The median historian's p99, ms | Historians over 500 ms | The worst p99, ms |
|---|---|---|---|
| A quarter stolen: before all this; the new link; with naps | 666; 346; 272, 189, 265 | 186; 58; 20, 15, 21 | 2,071; 3,247; 2,255, 2,151, 2,473 |
| Those with no flood, in a flood | 641; 375; 252, 602, 314 | 134; 38; 22, 81, 13 | 2,422; 2,835; 2,196, 2,084, 1,904 |
| 60% stolen for 6 s | 1,507; 551; 602 | 200; 122; 164 | 6,873; 7,731; 5,438 |

The builds with naps also had the two savings below and no trimming, so the naps' own gain is not isolated. After the theft of 60%, the sender caught up by itself: 9 s later, the historians' last commits took at most 124 ms.

## CPU

The sender still takes 4.2 to 4.3 cores at 195 MB/s on that machine, against 4.3 to 4.4, and the target is 2.5. One historian at 50 MB/s takes 0.76 to 0.88, against 0.84 to 0.96. A profile of 4.8 cores was flat:

| Part | Cores |
|---|---|
| Logs: zstd; our packing and scanning; copies and `malloc`; the kernel; hashes and signatures | 0.76; 0.87; 0.42; 0.32; 0.35 |
| Tasks, of which two thirds are repair | 1.27 |
| The link's thread, of which about half is for repair | 0.82 |

Repair fills whatever the link has left, and so takes about 1.2 cores. Reaching 2.5 would need a bound on that, or a cheaper format for small frames.

| Attempt | Gain |
|---|---|
| Count a column's three samples side by side, with the same output | Cutting 24 kB frames: 130, 129, 130 MB/s became 142, 140, 141. At 256 kB, 212 became 220 |
| `memcpy` in place of `std::ranges::copy`, which this compiler made a loop over bytes | It was 0.17 core of the new pool, by the profile |
| Naps between frames when CPU is not short | None that could be told from the noise. Most historians commit less often than they may cut |

## An idle historian

These are for each of eight idle historians on one sender, four minutes after their copies. That was before the savings that [the receiver and the mirror](a-quiet-receiver-and-mirror.md) share with the sender. Both builds ran side by side on a busy machine, for three samples of a minute.

| | Before | After |
|---|---|---|
| Thousandths of a core | 9.8, 9.5, 9.8 | 6.1, 6.3, 6.2 |
| Wake-ups a second | 120, 116, 117 | 48, 45, 48 |

The changes were not timed one by one, but each acts on other threads. This is from an earlier sample of a minute:

| Threads | Change | Wake-ups | Thousandths |
|---|---|---|---|
| `log` | It sleeps until a message or an interruption, and sends fewer status messages | 21 to 5 | 1.3 to 0.6 |
| `copy` | It became a task beside the beacon | 5 to 0 | 0.3 to 0 |
| `tasks` | One timer that can be put off replaces two waiting workers. Work is aligned with the beacon. Heartbeats alone are synced once a second. Zone files are read every 20 to 40 s | 79 to 17–24 | 6.1 to 3.4 |
| `link` | None | 14 | 1.3 |

Each of these waits still has a deadline of a second at most, and every cause is a state that is looked at afterwards. So a lost wake-up could delay nothing by more than that.

What remains is five signed beacons, a heartbeat with five waves and its repair, a round of syncs, and about four logins a minute. The target of 5 thousandths for all three programs is missed by the sender alone.

| Not done | Why |
|---|---|
| One queue for all surveys | They already share workers and the turns for logins. Merging them would save about one login a minute |
| Reading rights only after a sign in the WAL | The reading each minute is what catches a change that the signs miss |
| Fewer logins to a remote plant | The sender logs in each second, to learn whether the address now leads to another server. With libpq 15 and OpenSSL 3.0, a password's proof takes about 10 ms. That is more than all the above, and is not in these figures. Asking less often would slow the detection of a failover |
| Streams on event loops | No lag target needs it |
