# The busiest historian paid for everybody's flood

**Found by** a model-run trial of 200 historians on separate machines.

**It showed** as a p99 of 4.6 s for the busiest when all autovacuums woke together, while half of the historians stayed under 0.35 s.

**Cause.** The kernel gives each thread an equal share of a machine that is short of CPU. Each log has one thread, and the sender's tasks had dozens.

**Fix.** Frames are [packed by the age of their WAL](../the-oldest-wal-first.md), and the logs that are furthest behind move to threads with a higher priority.

**Tests.** `PackingTurnsTest`, `UrgentThreadsTest`, `ThreadPriorityTest` and `LogLagTest.WalThatIsLearntOfAtOnceWasWrittenEvenlySinceTheAnswerBefore`.
