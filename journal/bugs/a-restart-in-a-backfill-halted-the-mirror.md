# A restart of the sender in a backfill halted the mirror

**Found by** a model-run trial of the link.

**It showed** as a halt at a gap that the sender was about to fill.

**Cause.** Until the new sender had described its runs, the mirror knew of no backfill, and took what the receivers had evicted for lost.

**Fix.** Until every run has been described, any WAL that the beacon claims may be a backfill's.

**Tests.** `JudgeTest.WalThatEveryReceiverHasEvictedIsAGapOnceAllRunsAreDescribedAndNoRoundCanBringIt`.
