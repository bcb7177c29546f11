# A receiver threw the backfill away

**Found by** a model-run trial of the link.

**It showed** as a gap after a cut in a flood, with bursts or a restart of the sender, at a receiver with the sender's quota.

**Cause.** The receiver's scratch space overflowed, partly with symbols that it had already decoded. It closed the smallest segments, which were the backfill's, and those came only once.

**Fix.** Decoded symbols are freed at once. While a mirror waits for a backfill, its segments are the last to be closed or evicted, its window is smaller, and it has [further rounds](../wal-that-is-owed.md).

**Tests.** `FloodScenarioTest.WhatIsOwedOutlivesAPowerCut`, and the other cases there, which all have such a receiver.
