# An import at a full receiver moved the gap

**Found by** a model-run test of the fixes for exports. Each import evicted the WAL just after the gap, which so doubled with each trip.

**Cause.** Room was made from the live run's oldest end, which is what the mirror needs next. An import of the live run was never protected, and evicted itself.

**Fix.** An import displaces nothing that follows it. It may take the spool a thirtieth beyond its target, and what mirrors have read of it gives way to the rest.
The receiver says how much it did not take, and `import` waits and offers that again. This replaces the command's guess of what would fit.
At a full receiver that is a thirtieth of the quota in about 2 s. To evict the newest WAL instead would have risked WAL that was safe.

**What failed.** At first a frame that waited for room counted as unread, so its segment could never go. A mirror with no gap also passed for a reader that had finished.

**Tests.** `RetentionTest`, `test_carried_wal.py`.
