# Two kinds of imported snapshot pass the guard for rebuilds

**Open.** **Found by** a model-run test of that guard: 60 rows for 100, as in 0.3.0.

**Cause.** A `READ COMMITTED` transaction that waits for a lock is spared, though it has exported a snapshot. And with `track_activities` off, an importer cannot show its exporter's start.

**Not tried.** Sparing no transaction that has exported, and refusing an import that is not tracked.

**Test.** `test_snapshots_the_guard_misses.py`, which is expected to fail.
