# What a log needs comes before any extra

## The problem

On a shared fibre of the size that the manual gives, [a cut of 2 s left the busiest historian a gap](bugs/repair-starved-the-busiest-log.md). Repair was background traffic: it came after third and early waves, and each historian got equal bytes of it.
Nothing compared what a log needed with what it got.

## The choice

A log needs two waves and one blend that all taps share. The link adds those up, and grants the same extras to all logs from what is left: a third wave, a second and a third strand, and early waves.
That arithmetic is `AffordableExtras`, and `plan` and `check` call it too. An order of claims holds it up when the arithmetic is wrong, as in a flood.

| Option | Outcome |
|---|---|
| Only weigh background traffic by rate | Not built. With three waves for all, 14 historians on 344 Mbit/s have less left than one blend |
| Put all three strands before third waves | Not built. They do not fit at six times the log even beside two waves, and bursts in pairs are more common than outages |
| Let lateness decide when strands share, as before | A tap then runs 2 to 6 s late for ever, which is much of a small spool's reach. It stays as the fallback |
| **Tell the blender how many strands the link affords** | Chosen |

## What went wrong on the way

| Symptom | Cause | Cure |
|---|---|---|
| A flood at four quiet historians took the busiest's lag from 10 ms to 1 s | Its planner took slower waves at once, to leave room for a blend that could have waited | It does so only once blends are 2 s late, and then until the load falls |
| Blends were 2.3 s late on a link of 14 times the log | None was booked while any wave of another was due, and with four in flight one nearly always was | A log may book while its waves are under 100 ms late |
| With that, a restart stalled the busiest log's repair for 21 s | All three strands booked their 3 s of catching up at once, since the rates were still zero | Only up to what its strands should keep in flight, and the averages allow for their youth |
| By reading: among 200 historians, a strand could carry 135 symbols a second | A segment is then 213 symbols, so every full blend counted as small, and rested for 1.6 s | No rest while a tap has more to pour |
| A first copy got 2% of a tight link | The quiet logs' small visits ranked with it | They are an extra too |
| A copy's round fell inside the cut that had taken the copy's end, and no other came for 38 s | A visit that began just after the last frame counted as the round, and early waves left nothing for further ones | The round begins 2 s later, and early waves leave a tenth of the link while a copy is repaired |

Limiting the strands to what fits in 96 MB would have been simpler for a long `burst_ms`. But `plan` then asked for a spool of 1.2 TB where it had asked for 754 GB, so those waves are spilled instead.

Where even the cheapest waves leave no room for a blend, frames keep their quickest waves. Part of a blend would heal nothing, and would cost a second of lag. The sender warns.

## What it costs

`waves_bench --seconds 120 --seed 21` runs one historian at the peak in virtual time, with a checkpoint's flood each minute. Times are in ms, for ad99ef98 and then for this.

| Link, Mbit/s | Median | p99 | Repair's part of the link |
|---|---|---|---|
| 800 | 0, 0 | 254, 255 | 41%, 41% |
| 400 | 8, 8 | 320, 321 | 47%, 43% |
| 300 | 23, 23 | 458, 458 | 36%, 39% |
| 200 | 26, **348** | 1,362, 1,377 | 32%, 47% |

So the price is paid where the log takes a quarter to a third of the link, and there by the median. A first copy on the least link is slower too, since it now gets only what the logs do not need.
Early waves stay off during a copy's round of repair, as they did during the copy. On a crowded fibre, quiet historians' commits wait up to 50 ms for their frames.

`fleet_bench --calm-seconds 40` runs 14 historians with 7.1 MB/s between them on 344 Mbit/s. In one run before the last three cures above, live frames took 2.8 times the log and repair 3.1, the median lag was 36 ms, and cuts of 2 and 20 s healed in 2.9 and 28.5 s.

## What is left

A visit that began as an extra stays one. If an operator then asks for its range while a base copy fills the link, that range waits for the visit to end, at half a percent of the link.
