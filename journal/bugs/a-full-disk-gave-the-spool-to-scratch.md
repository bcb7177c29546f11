# A full disk gave a receiver's spool to scratch

**Found by** a model-run test of the link.

**It showed** as a receiver that never stored a frame again after another program had filled its disk once.

**Cause.** What gave way to a full disk got no floor, so the receiver collected repair for it. The limits on that were shares of
the quota, and only the spool was trimmed.

**Fix.** While the disk is full, the room that is left stands in for the quota: for the spool, for both kinds of scratch, and for
floors, which are forgotten afterwards. A disk that fills again within 10 minutes is given way to at once.

**Tests.** `ReceiverTest.RepairOfOldWalDoesNotEatTheSpoolOfAFullDisk`,
`RetentionTest.WhatGivesWayToAFullDiskIsRefusedOnlyWhileThatLasts`, `tests/e2e/shipping/test_repair_turns.py`.
