# The memory of 200 historians

## The problem

A sender may take 512 MB. It took about 1 GB in 200 first copies, most of which broke off, and up to 516 MB with 24 backlogs.

## Where it was

We sampled the heap by call site, with jemalloc's profiler and 200 real plants on one machine. These are MB.

| | Before | Change |
|---|---|---|
| Each copy's pieces and buffers | About 3 for each, and 18 more whenever its question to the plant failed | Only 16 copies of a size are read at once |
| WAL that waits to be cut, with 72 backlogs | 121 | A cutter keeps little more room than it last used, and none between frames |
| Stamps and digests of the zone files, and a second list of zones | 65 | One reading serves all historians |
| Digests and signs of each plant's zones | 42 | Equal tables are kept once |
| libpq's buffer for each stream, which grows to 256 kB and never shrinks | 53 | |
| The readers' rights | 33 to 45 | |
| Other connections, inventories and settings | 55 | |
| Frames and waves | 100 to 190 | |
| Stacks; the program | 30 to 60; 30 | |

## What each change gains

Each figure is one run on a busy machine.

| Case | Before | After |
|---|---|---|
| 200 first copies on separate machines, with turns and cheaper logins | 709 MB, and 127 broke off | 610 to 665 MB in three runs, and none broke off |
| The same on one machine, with one reading of the zone files | 768 | 633, 655, 666 |
| With equal tables kept once as well | | 598, and 665 in an overload afterwards |
| 24 backlogs that wait for the link | 456 to 516 | 439, 431, 442 |
| 24 that wait to be packed | Up to 482 | 356, 377, 359 |
| 72 of those | 596 | 483, 465, 510 |

## Turns at copying

[An earlier entry](the-senders-memory.md#not-built) refused such turns, since a small site would wait for hours behind large ones. So the sender first asks the plant for its size, and each of three sizes has its own turns.
The other ways were to let a turn lapse, which bounds nothing once all copies are long, or to begin a copy and give it up if it is large, which costs the plant a checkpoint.

A copy gives its turn back once it has been read, and waits for the link without it. The cost is one login for each copy, and that the seventeenth large site begins only when another has been read.

## What stands in the way

200 historians still pass 512 MB, and 72 backlogs come so close that their test stays marked as open. About 1 MB for each is the state of its connections and surveys, and the allocator holds 100 MB or more that is free but scattered.
One `malloc_trim()` returned 60 MB, of which most was back within 3 s, so we do not trim more often. A smaller budget for waves would slow the copies and the repair.
