# Joint waves

## The problem

[Giving each log its blend](what-a-log-needs.md) raised the median lag from 26 to 348 ms where the packed log is a quarter to a third of the link. Frames went in halves there, so every commit waited for a second wave.
A test of `link_test.cc` had been moved from a load of 0.3 to 0.19 to allow for that. It is back at 0.3.

## Options

At the peak on 200 Mbit/s, one whole wave takes 32 to 34% of the link, and the blend 43 to 47%.

| Option | Outcome |
|---|---|
| Keep two whole waves, and order the blend behind them by its deadline | Not built. They add up to 110%, so the blend falls behind in any order |
| A whole first wave, and smaller ones after it | Impossible within one frame. A burst can take the first, so the rest must be whole too |
| A visit of half the size to each 640 ms of log | Not built. A burst would cost 960 ms, and a visit cannot cross a segment |
| **XOR frames that left a burst apart, and send that as their second wave** | Chosen. It costs what halves cost, and it is a blend, so receivers of 0.5.1 can use it |

`waves_bench --seconds 120 --link-mbit 200`, on seeds 21, 22 and 23, in ms of virtual time:

| | Median | p99 | Worst | Repair's part of the link |
|---|---|---|---|---|
| ad99ef98, whose blend starves | 26, 26, 26 | 1,362, 1,707, 1,409 | 1,654, 1,963, 1,749 | 32% |
| Halves | 348, 348, 347 | 1,377, 1,646, 1,632 | 1,645, 1,737, 1,729 | 47% |
| Joint waves | 27, 26, 26 | 1,172, 955, 1,206 | 2,006, 1,337, 2,071 | 45% |

## What went wrong on the way

| Symptom | Cause | Cure |
|---|---|---|
| p99 was 2,186 ms on seed 21 | For 10 s after each flood the planner made room for the flood's blend too, with five frames to a wave | It makes room only for a load that has lasted 8 s: 1,298 |
| p99 was 3,061 ms on seed 22 | The recipe went once, as in each wave of a blend. So one joint wave in fifty was of no use. We first suspected the solver's retries | Four copies |
| A flood left a gap in the simulator's fleet 2014 | A small log's rate is uneven, so it never lacked room for 8 s on end, and the flood's round crawled | A log of under 10 symbols a frame makes room at once, as before. With a limit of 20, the forecast missed a lag and fleet 24 healed late, so both are marginal |

## What it costs

A joint wave is encoded from the spool on the thread for repair, so a slow disk delays it. Unlike a second wave, it is not put off or repeated when the link's thread stalls, and such a stall in a burst leaves the frame to repair.
It pays only if frames have 20 symbols or more and come steadily. Other logs in that band still go in parts. No real plant has been measured with it.
