# A sender that is short of CPU

## The problem

With 200 real historians, one sender fell 12 to 15 s behind at 110 MB/s, and a flood on 50 sites delayed the others by seconds. `scripts/bench-crowd` shows the same on one machine.
On quiet cores 0.5.1 carries 198 MB/s. Once CPU is short, four things turn against the busiest historian:

1. All frames over 32 kB stood in one line for four places. The busiest needs 130 turns a second and got one a round, so its thread spent 2.3 s of 5 there.
2. The link's thread slept on malloc's locks for 1.7 s of 5, and up to 201 ms at once, since their holders had lost their cores.
3. One thread gets one share of the CPU, and repair was encoded at the same priority.
4. Equal bytes put the whole of a shortfall on the busiest, though it had no flood.

The roofline at 198 MB/s is 1.4 cores for the sender and 0.7 for the receiver. Two waves need 950 Mbit/s.

## Each change by itself

These are three alternating runs of each prototype on 0.5.1. "Short" is 135 MB/s on 5 cores with 12% stolen. "Quiet" is 197 MB/s on 8 cores, two of them for surveys.

| Change | Short: worst p99, ms | Quiet: longest wait for the link, ms | Quiet: cores; MB |
|---|---|---|---|
| None | 5,587, 685, 1,057 | 82 to 124 | 6.0 to 6.4; 230 |
| 32 places for frames of up to 256 kB | 434, 418, 471 | 64 to 136 | 6.0 to 6.2; 230 |
| A heap for the link's thread | 413, 1,976, 1,273 | 6 to 17 | 6.1 to 6.5; 320 |
| The shared packers help any log | 1,276, 399, 420 | 105 to 137 | 6.1 to 6.2; 260 |
| Whole symbols | Not run | 67 to 74 | 6.0 to 6.2; 220 |
| 25 frames a second, and no reading in between | 443, 455, 558 | 67 to 103 | 5.8 to 5.9; 240 |

The product differs from those prototypes:

- **A pool in place of the heap.** The heap replaced `operator new` and cost 90 MB. The pool keeps at most 32 MB idle. With it, most of the thread's waits for malloc were inside OpenSSL's HMAC (133 in 2 s), so keys are now derived with libsodium.
  Then came nodes of containers that only grow, so small blocks are stocked ahead. A `std::vector` with the pool's allocator filled its bytes one by one, so `Symbols` is a class.
- **At most 32 frames are read ahead in all.** Eight for each of 200 historians would take about 1 GB after a stop.
- **Whole symbols only from 1 Gbit/s.** All three unit tests that failed with the prototypes fail from this change alone. One asserts the trimming. The other two fill a slow link, where about 6% more live bytes
  take a batch past its deadline and repair below its floor. They were right, and are unchanged.
- **The log's thread still reads between frames.** With a real plant, a stale word on where the WAL ends could cost it a second interval, and the rig cannot show that.
- **Not taken:** passing over a locked historian, which gained nothing on quiet cores, and a core for the receiver's draining thread. In the rig that socket overflowed only while it had 8 MB, and never with the 256 MB that it asks for.

Three changes had no prototype:

| Change | Without | With | Method |
|---|---|---|---|
| Shares that follow the usual rate: the busiest's slowest first wave in a flood on four of eight sites | 1,017 ms | Under 90 | `LinkTest`, in simulated time |
| Repair gives way to a log that waits for a core: its bytes | All | Under half | The same |
| Surveys of a remote plant: the sender, in thousandths of a core | 13.5, 10.9, 11.1 | 9.0, 9.0, 9.4 | 8 idle plants that were taken for remote, 40 s each in turn, on a busy machine. A local one cost 8.8 |
| The same: the plant | 46.5, 39.7, 41.9 | 27.5, 27.3, 28.3 | A local one cost 2.7. The rest is mostly the round through all zones |

Zones are asked for every 20 s and not each minute. A round must still end in 100 s, and half of all zones at once would hold up the heartbeat.
A log counts as short of CPU only if its thread also waits for a core. Age alone would stop repair for hours while a log catches up on an idle machine.

## Together

[A later entry](a-link-without-locks.md) replaces the pool, and traces the misses below. At 397 MB/s, with no burst, p99 was 47 to 49 ms. **With two cores spent on surveys, it still misses with a quarter stolen and in a flood**, where the prototypes had held.
It then needs about all the CPU that it has, and its WAL is cut up to 2.4 s late. The shortfall is now spread over all historians, so the busiest waits a third as long in a flood, but more of the others pass 500 ms.

The link's slowest pass was 0.5 to 0.8 s in those runs, which is not traced. That figure includes the start of all 200. We also suspect `malloc_trim()`: the rig's mapped recording counts as resident, so it runs every 3 s.

| Wrong guess or failure | Result |
|---|---|
| The link's thread is the first limit | It is the second. A wider turnstile alone moves the collapse there: 10.6 s with 25% stolen |
| Small streams do not fit the link | On 1,250 Mbit/s, 0.5.1 carried 111 MB/s at 329 ms |
| mimalloc | Waits of 3 to 10 ms, but 806 to 1,521 MB |
| `SCHED_BATCH`; one encoder of repair | No gain on quiet cores |
| Timing on a machine with a load of 50 to 90 | One build's p99 ranged from 1.3 to 35 s, so those runs say nothing |
