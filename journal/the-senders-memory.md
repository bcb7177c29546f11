# The sender's memory

## The problem

A sender may take 512 MB. It took 576 to 681 during a base copy, 565 to 594 with 14 historians, up to 529 at 400 MB/s, and
1,560 with 100 light historians.

## Where it was

We sampled the heap by call site four times a second, beside `mallinfo2()`. Figures are MB, at the moment of the largest
resident size, in single runs on a busy machine.

| | A base copy | 14 historians |
|---|---|---|
| Live waves, in a flood | 166 | 110 |
| Repair's waves | 132 | 128 |
| Packers' working space, for each thread that ever packed | 70 | Over 170 |
| WAL that waits to be cut | 14 | 39 |
| Freed, but kept by the allocator | 159, and 290 between floods | 151 |

We suspected RaptorQ, but its scratch is 20 MB for a moment, and its cached plans are about 1 MB each. With 100 historians the peak
comes at the first start, when all copy at once: 320 MB of repair, 200 of copies waiting to be cut and 93 in idle cutters.

## What we changed

| Change | Why |
|---|---|
| Packers borrow their working space from a pool | Few threads pack at once |
| The sender has one arena | Live frames, repair and copies take turns to fill the link, and each thread's arena kept its own peak. With everything else changed, a copy still took 538 MB in eight arenas |
| The historians of a link share one limit of 96 MB for the visits of copies | Each kept a block in flight. The log's repair is left out, so that no site's hole waits for another site |
| Over 16 historians, a copy's queue is shorter. Over 32, its frames are smaller | A smaller frame needs a few percent more parity |
| A cutter frees its buffer at a switch of segments, or when it is far too large | An idle historian kept its last flood |

| Case | Before, MB | After | Sender's cores, before and after |
|---|---|---|---|
| Peak, for 80 s | 273 | 254 | 0.64, 0.66 |
| Base copies of 2 and 4 GB | 520, and 576 to 681 earlier | 450 to 463 | |
| 14 historians | 565 to 594 | 290 | 1.11 to 1.19, 1.26 |
| 400 MB/s | 503 | 366 | 3.26, 3.44 |
| 100 historians | 1,408 | 460 | 2.31, 2.35 |

The first and the last two rows are single pairs of runs, of 4c0f31b and e3489bc on one 32-core machine with seed 2001. Their p99
was no more than 2 ms worse. The others compare different machines. `outage_bench` gives the same times for 20 and 60 s as before.

The sender took 2 to 6% more CPU in those pairs. At 400 MB/s its threads waited for the arena's lock about 250 times a second.
`bench-headroom` used to run with glibc's defaults, and now has the sender's settings.

Two runs had bad lag that we did not explain. One at 400 MB/s carried only 383, on a slow machine, and had no run of the old
code beside it. In the full run of 14 historians, one had a p99 of 1,034 ms, while the host withheld 0.8 core on average.

## Not built

- Making each wave as it leaves. The encoder is as large as the block, whereas waves that are freed one by one average 0.9 of it.
- Letting only a few historians copy at once. A small site would wait hours behind large ones.

The flows' limits still add up to more than 512 MB. They stay below it because they share one link, so a faster link or longer
bursts take more. Copies of 20 GB were not measured again.

## Memory that never came down

The hour's soak failed: the sender's medians by thirds were 102, 110 and 132 MB, against a limit of 129. The receiver's were 112,
136 and 140, and the mirror's 79, 91 and 93.

### The cause

We read `mallinfo2()` each second, and blocks over 32 KB by call site, through seven minutes of faults with frequent base copies.

    scripts/chaos --soak 7 --seed 7 --gap 1.5 --mirrors 1 --receivers 2 --set sender.copy.every_hours=0.01

| MB, in the second minute and the eighth | Resident, median | In use, least | Free in the heap, median |
|---|---|---|---|
| Sender | 101, 102 | 41, 39 | 53, 54 |
| Receiver | 50, 70 | 4.0, 4.3 | 45, 65 |
| Mirror | 57, 60 | 15.5, 15.9 | 40, 43 |

So it was no leak. Each process kept what it had needed at its worst moment, and a longer run has a worse one.

- glibc returns only the top of a heap, so one small block holds all the free pages below it. This run did not repeat the soak's
  step in the sender, but between bursts of work half of its memory was such pages.
- Each of the eight arenas of a receiver or mirror keeps up to 16 MB at its top.
- The sender's scratch pools held 28 MB. We suspected them of the growth, but they had that size from the first minute on.
- A mirror's WAL filter kept a buffer of 10 MB, from its largest read.

### The options

| Option | Medians, MB: sender, receiver, mirror | Verdict |
|---|---|---|
| As it was, after seven minutes | 102, 70, 60 | |
| `malloc_trim()` each second, and nothing else | 81, 56, 42 | It leaves the top of every arena but the first, so the receiver still climbed |
| One arena, with the pools emptied and a trim every 3 s, and a filter that shrinks its buffer | 51, 11, 9 | Level. But a receiver held a finished solve's memory half of the time, and its median over three minutes swung from 9 to 17 |
| The same, but each second in receivers and mirrors | 55 to 59, 8 to 10, 7 to 8 | Chosen. The sender is as in the row above, on another seed |

The last two rows ran the soak's own options: `--soak 33 --seed 8`, and `--soak 18 --seed 9`. In the first, the sender's thirds were
50, 51 and 51 MB, the receiver's 10, 11 and 11, and the mirror's 9 throughout. The least in use did not rise in the sender, and stayed at
5.1 to 5.3 MB in the receiver and 2.3 in the mirror after the first seven minutes. Every promise that was put to the test was kept in both.

We did not try pools that track each object's age, since emptying them cost too little to see. Nor did we try jemalloc, which
returns pages gradually but would be a new dependency.

### The cost

A trim holds the only arena's lock.

| One trim, ms: median and worst | Sender | Receiver | Mirror |
|---|---|---|---|
| Peak | 7, 18 | 0.2, 1.4 | 1.1, 4.5 |
| 400 MB/s | 8 to 15, 30 | 0.5 to 0.7, 1.7 | |
| 14 historians, with their first copies | 8, 48 | 0.4, 6.5 | |

These are three alternating pairs on an idle 32-core machine with seed 1501, and with a trim every 3 s in all three programs.

| | Before | After |
|---|---|---|
| Peak for 50 s: p50, ms | 20 to 24 | 20 to 21 |
| p99, ms | 341 to 365 | 342 to 345 |
| Sender's cores | 0.58 to 0.65 | 0.61 to 0.66 |
| Most MB: sender, receiver, mirror | 216, 86, 88 | 192, 43, 63 |
| 400 MB/s for 30 s: p50, ms | 25, 48, 902 | 50, 499, 652 |
| p99, ms | 338, 531, 1,867 | 643, 995, 1,138 |
| Sender's cores | 3.41 to 3.57 | 3.55 to 3.70 |

At 400 MB/s that machine's sender was at its limit before and after, and one run after carried only 395. The trim probably costs
it a few percent there. On a faster but busy machine, one pair gave a p99 of 333 ms before and 525 after, and two more pairs were
spoiled by other work.

With the chosen periods, single pairs on the busy machine gave a p99 of 342 ms before and 337 after at peak, and 356 and 339 with 14
historians at 25 MB/s. No program took more CPU, and no socket dropped a packet. We did not measure 100 historians again, nor a quiet one's CPU.

## What returning memory costs on slow machines

Pairs of runs on idle 32-core machines had shown no cost in lag. Then a batch of 8-core machines, each running a whole installation at 5 to 7 cores,
missed targets that another batch had met. Pairs on those same machines, before and after, showed that the machines were most of it, but not all.

| p99 in ms, 10 bursts, seed 1704 | Before | After |
|---|---|---|
| `peak`, on three machines | 383, 379, 348 | 445, 391, 418 |
| `faults`, `tags` | 355, 366 | 433, 367 |
| `thin-300`, `thin-200` | 476, 2,097 | 683, 1,985 |
| `noise-1200`, `noise-800`, `noise-650` | 562, 687, 7,426 | 537, 671, 10,857 |
| `pairs`, `storm` | 735, 875 | 1,066, 1,101 |

### Where it went

One build picked a variant at its start. Eight 8-core machines each ran every variant of a round, in rotating order. Their speed drifted by
a quarter, so compare only within a round. Rounds 2 and 3 ran `perf` on the sender for 35 s, and have seven profiles for each variant.

    scripts/bench-lag --case peak --mirrors 1 --spool-mb 768 --retain-seconds 0 --bursts 8 --seed 710    # 710 to 717

| Round | Variant: median and range of 8 runs | Sender's cores | Its page faults a second | % of its CPU in them | Its most MB | p99, ms |
|---|---|---|---|---|---|---|
| 1 | Trim each period | 0.59, 0.52 to 0.65 | 10,500 | | 274 | 407, 354 to 474 |
| 1 | Never trim | 0.55, 0.44 to 0.64 | 5,400 | | 319 | 386, 357 to 552 |
| 1 | Never, and 8 arenas in receivers and mirrors | 0.55, 0.45 to 0.64 | 6,500 | | 318 | 410, 354 to 609 |
| 1 | Put it off while busy | 0.58, 0.45 to 0.62 | 6,500 | | 319 | 435, 353 to 501 |
| 2 | Trim each period | 0.62, 0.49 to 0.66 | 10,900 | 16 to 20 | 251 | 426, 351 to 470 |
| 2 | Never trim | 0.58, 0.50 to 0.63 | 5,600 | 11 to 17 | 272 | 415, 353 to 475 |
| 2 | Put it off while busy | 0.58, 0.49 to 0.63 | 6,700 | 11 to 14 | 284 | 414, 357 to 504 |
| 2 | The same, and never in receivers | 0.57, 0.47 to 0.63 | 6,300 | 12 to 16 | 289 | 404, 356 to 522 |
| 3 | Trim each period | 0.61, 0.50 to 0.68 | 10,000 | 15 to 21 | 262 | 424, 361 to 479 |
| 3 | Put it off while busy | 0.58, 0.47 to 0.63 | 6,300 | 12 to 15 | 295 | 427, 346 to 545 |
| 3 | The same, and keep large blocks | 0.53, 0.41 to 0.56 | 510 | 1 to 2 | 278 | 430, 345 to 474 |

- The trim cost the sender about 6% of its CPU, in the page faults after it. Its own `madvise()` calls were 0.3%.
- No variant moved p99 or p50 by more than the noise. The receivers' and mirrors' one arena cost nothing that we could see.
- Without any trim, an eighth of the sender's CPU still went on page faults, nearly all in the repair thread. glibc mapped each block of 4 MB
  or more afresh. To keep large blocks is to raise that threshold to 32 MB, and the one for the heap's top from 16 to 256.

### What keeping costs

| Sender's most MB | Trim each period | Put it off | And keep large blocks | And only up to 300 MB |
|---|---|---|---|---|
| `copy` with 3 GB and one receiver, 7 runs each, and 2 of the last | 311 to 354 | 343 to 392 | 350 to 408 | 317, 356 |
| The first copies of 100 historians, 2 runs each, and 4 of the last | 438, 444 | 448, 472 | 465, **526** | 405 to 431 |

So a process keeps spare memory and large blocks only while it uses over a quarter of a core and has 300 MB or less resident, and for a minute
at most. In the soak the sender typically uses 0.14 core, and receivers and mirrors 0.1, so they return memory as before, except in bursts of work.

| The chosen design at peak, in pairs on four machines | Before | After |
|---|---|---|
| Sender's cores | 0.49, 0.57, 0.63, 0.55 | 0.40, 0.47, 0.52, 0.50 |
| p99, ms | 354, 422, 437, 371 | 346, 408, 380, 392 |
| Sender's most MB | 236, 223, 228, 248 | 296, 245, 274, 296 |

Two more machines ran only the chosen design: 0.42 and 0.58 core, and a p99 of 499 and 482 ms. The second carried only 37 MB/s, and its
`copy` had a p99 of 612 ms. `--soak 7 --seed 9` broke no promise, but is too short to show whether memory levels off.

Eight cores are too few for 100 historians, and as the mirrors fell minutes behind, the sender kept growing. Before the change it had reached
471 to 523 MB after three and a half minutes, and was still rising. After the change it reached 566 to 706 MB in five and a half. Above 300 MB both
trim alike, so we take that for memory in use. We did not find what holds it.

### On fresh seeds

These are alternating pairs on an idle 32-core machine, before (`3acb3e0`) and after (`b5d3b76`).

    scripts/bench-lag --dir /dev/shm/lab --spool-mb 2048 --bursts 20 --seed 3101    # 3101 to 3103

| At peak, with three mirrors | Before | After |
|---|---|---|
| p50, ms | 47, 21, 23 | 22, 22, 22 |
| p99, ms | 509, 348, 353 | 346, 350, 351 |
| p99.9, ms | 611, 364, 392 | 361, 366, 364 |
| Worst, ms | 632, 374, 407 | 376, 384, 377 |
| Sender's cores | 0.79, 0.64, 0.69 | 0.64, 0.65, 0.63 |
| Sender's most MB | 266, 274, 281 | 326, 312, 337 |

We claim no gain in lag. In the first run before, PostgreSQL's replay also needed 0.99 core, against 0.71 to 0.79 in the other five, so the machine
was probably slow then. The other two pairs show 0 and 9% less of the sender's CPU, which is less than on 8 cores, and it still misses its 0.6 core. The
cost is about 50 MB. The sender passes 300 MB at this load, and so trims at times, but we did not measure how often.

On slow 8-core machines at `cb9de97`, `peak`, `faults`, `noise-800`, `noise-650` and `storm` still miss (`git show 6020584:docs/performance.md`) their p99 in two or three runs
of three. So keeping memory does not cure those misses. On 32 cores, where 100 historians keep up, their sender took 415 MB.

## After the pool of symbols

With 24 historians that each had a backlog of 56 MB for the link, the sender's peak rose from 421 and 429 MB in 0.5.1 to between 456 and 516 MB. The machine was overloaded three times.
The pool then held 249 MB, and the rest up to 245 MB. By heaptrack about 130 MB of that was in use, a third of it in frames in the making. Memory that the heap has freed can no longer serve the waves, so we take the two peaks to add up.

| Attempt | Peak, MB |
|---|---|
| None | 516, 466, 504, 464, 500, 488 |
| Third waves and repair give up 2 MB for each historian, and not 0.8 | 497, 517, 456 |
| They give up 4 MB | 518, 497, 427 |

We had guessed that third waves filled the pool. Neither attempt showed a gain, and neither was kept. So the long test of this case fails now and then on a busy machine.
