# A restart took frames for durable that a failed sync had lost

**Found by** [reading the code](../reading-against-the-sources.md) against the kernel's manual.

**How it showed.** Only on the disk in memory: a sync fails, the node restarts, its next sync succeeds, and a power cut takes frames that the index lists.
A mirror's files could depend on them, and a sender's slot could have moved past them.

**Cause.** Linux marks the pages of a failed sync clean. A start found those frames in the cache, and no later sync wrote them.

**Fix.** The first sync writes again every frame that a start found outside the index, and forgets them if one can no longer be read. The same mistake had a second place:
a frame that was being written as a sync failed was counted afterwards. That write now fails.

**Cost.** A start after a kill writes its last frames twice. Tools that only read a spool write nothing.

**Tests.** `WhatAFailedSyncLeftInTheCacheIsWrittenAgainAfterARestart` and the two after it in `spool_test.cc`. No test makes a real kernel keep such pages.
