# Time was taken for a stall

**Found by** model-run tests of the standby and of recorded histories. A benchmark on a disk at its limit had shown the first case, with no known cause.

| It showed | Cause | Fix |
|---|---|---|
| While syncs failed or were slow, the mirror halted, blamed a reader, and after 12 s killed its standby | Replay waits for the mirror's sync with no wait event, which looked like its naps between cancels | The board says when a sync is awaited. That is never a stall, and a warning names the disk. Nor do waits for `pg_control` or for a page's read count against readers |
| A database move of over 10 minutes was thrown away and begun again, for ever | The limit counted time on one record | It counts time in which the process reads and writes nothing, and no disk answers it |
| A session that took seconds to heed a signal made the mirror `halted` at a change of its role | That counted as a fault of the mirror | It counts as slowness. The restart after 10 s stays |

**Cost.** None. The benchmark has not been run again.

**Tests.** `StallDetectorTest`, `StorageTest.ReplayThatWaitsForASyncIsNotStuckOnAReader`, and the three cases in `tests/e2e/bugs`.
