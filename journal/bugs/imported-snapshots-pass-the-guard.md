# Two kinds of imported snapshot pass the guard for rebuilds

**Found by** a model-run test of that guard: 60 rows for 100, as in 0.3.0.

**Cause.** A `READ COMMITTED` transaction that waits for a lock is spared, though it has exported a snapshot. And with `track_activities` off, an importer cannot show its exporter's start.

**Fix.** [Each statement asks its own snapshot](rebuilds-still-cost-lag-and-readers.md) whether it sees the last commit before the rebuild, wherever it came from.

**Cost.** An audit mirror still cannot wait for an untracked importer, so that one fails with 40001.

**Test.** `test_snapshots_the_guard_misses.py`.
