# Backlogs of many historians took the sender past 512 MB

**Found by** a benchmark of 100 historians on too few cores, [whose cause was not found](../the-senders-memory.md). A model-run test now gives 24 historians a backlog while the sender is stopped.

**Causes.** Two limits were for each historian, and not for the process.

1. Each kept 32 MB of frames in memory while they waited for the link. With WAL that does not pack, the sender took 1,166 MB.
2. Each cutter reads eight frames ahead for the packers, and keeps the buffer. With WAL that packs, the sender took 650 MB after the first fix.
   For 40 historians, heaptrack found a peak of 1.14 GB: 573 MB in `LogCutter::Add`, 200 in `MarkOut`, 97 in repair and 70 in waiting frames.

**Fixes.** Beyond its equal part of 32 MB, a log loads frames only while all logs together hold under 64 MB. The first case then took 390 to 451 MB.
A sender for over four historians packs each log on that log's own thread, and reads no frames ahead. The second case then took 421 to 482 MB.

**Cost.** While two others have a backlog, a third's flood is read back from its spool, which can start 200 ms late.
Among over four historians, one thread packs each log, at 200 to 400 MB/s. Lag was not measured again. A sender for one historian is unchanged.

**Open.** Each historian still has a frame in the making, and about 2.4 MB of repair. In one run each with WAL that packs, 40 historians stayed under 512 MB and 72 took 596 MB. The test has the latter as an expected failure.

**Test.** `test_memory_of_a_shared_sender.py`.
