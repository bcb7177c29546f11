# A quiet receiver and mirror

## The problem

A historian that writes only its heartbeat cost its mirror 0.028 core and its receiver 0.008, so 200 of them cost seven cores for nothing. The target for a sender, a receiver and a mirror together was 0.005.
`scripts/bench-quiet --threads` counted each thread, and `perf` showed what its wake-ups did. The figures below are thousandths of a core, with wake-ups a second in brackets. The load average was 20 to 150 on 32 cores, so builds were run side by side.

A bare wake-up costs 30 to 60 µs here, because every cache is cold. But most of the cost was the work of each tick: a status that nobody had asked for, three walks through directories, and a certificate that was parsed every second.

## Options

| Option | Verdict |
|---|---|
| Move each program onto a few Asio loops | Not built. A thread that blocks on its own socket already sleeps until an event, so the profile promised nothing for a quiet historian. Nearly every step can wait for a disk, and would have needed a pool again |
| Signal every change, and never tick | Not built. A mirror's state has dozens of inputs while it builds, repairs or halts, and one forgotten signal would be a hang |
| **Sleep only at rest, with a deadline on every pause** | Chosen. A mirror at work ticks as before. A missed signal costs 300 ms or a second, and the state in SQL still expires by itself |
| Push catalogs for as long as the connection lasts | The mirror could not bound a beacon's age. One request a second, and the receiver's count of the time since, give that bound |
| Make leases last 1.2 s at rest | Built first, and wrong. A receiver counts what it sends as shown to readers. It would have charged one more heartbeat to a mirror that had died, which could then not open before a gap |
| **Hold back only an empty reply** | Chosen. The first frame after a pause costs one more round trip, so only near receivers do it |
| Watch the time zones with inotify | It needs a fallback for its limits, and misses mounts and links. One `stat` for each known file and directory takes 0.8 ms against 4.4, and misses nothing |
| List the standby's files for its checks less often | Refused, since damage would be found later. That listing is now the mirror's largest cost |

## What each change gains

These are single runs of 20 s. Each row has threads of its own, so its gain does not depend on the others.

| Change | Threads | Before | After |
|---|---|---|---|
| The state is checked on news, and the status is made on request | `state` | 4.8 (20) | 0.9 (9) |
| Steps and provers rest | `manage`, `prove-*`, `notes` | 4.3 (36) | 0.4 (4) |
| Catalogs are pushed, and fetches linger | `describe`, `pull` | 4.2 (31) | 1.5 (7) |
| The same at the receiver | `serve` | 3.5 (31) | 0.8 (9) |
| Zones are not walked again | `standby` | 5.8 (11) | 3.0 (11) |
| Write-back waits for a page to be written | `standby-write` | 2.4 | 0.02 |
| The checks of files wait for WAL | `standby-files` | 4.1 (21) | 2.7 (7) |
| The feed waits longer once all is replayed | `standby-wal` | 1.0 (14) | 0.4 (8) |
| A mirror's own certificate is parsed once | `certificate` | 0.7 | 0 |
| Nodes wake the main thread | `pgdiode`, in each program | 0.5 (4) | 0.2 (1) |
| The socket gets no pause on a quiet link, and packets that can wait do so for the next beacon | `drain`, `open` | 3.3 (75) | 2.0 (48) |

[Performance](../docs/performance.md#a-quiet-historian) has the totals. **The target is missed.** Five beacons a second are each signed once, verified twice and carried through six wake-ups, which is about 3 by itself.
The rest is checks that promise to notice something within a second or two, and the syncs of each heartbeat. Going further means fewer beacons or later alarms.

## Small commits

Since frames were streamed, receivers used more CPU on small commits. The guess was that peeks and single frames cost more messages. It was wrong: the wake-ups were the same.
A peek often asks again for the frame that the last one read. The spool's cursor could only go forwards, so it then read every header from the start of the segment. It now remembers where its last 64 frames begin.

At 500 single-row commits a second, three receivers with two mirrors used 238 on 0.5.1, 759 before this change and 238 after it. The three labs ran side by side, once.

## 200 busy historians

At 197 MB/s a receiver used 1.85 cores: 1.03 to open packets and store frames, 0.42 to serve, and 0.32 to drain. Signatures took 0.39 of that, switches between threads about 0.5, and the keys of 17,000 bursts a second 0.12. The target is 1.2.

| Attempt | Outcome |
|---|---|
| Packets that are not urgent wait for the next beacon, and not for 50 ms | Kept. By the profile, about a third of the 7,200 wake-ups of `open` were for them |
| Keys are derived with the processor's SHA instructions, and loaded into a cipher that is kept | Kept. By the profile it can gain 0.1 at most |
| One `Task` for each fibre in place of 200 threads | Built, and dropped unproven. It woke 2,600 times a second in its one run. But a frame can then wait 2 ms behind a sync |

The machine was too busy afterwards for the benchmark to keep up with any build, so none of the three has a measured gain. The first two cannot reach the target. That would need the thread that stores a frame to send it too.
