# Three ways past the guard against rebuilds

**Found by** a model-run test of [that guard](old-snapshots-read-rebuilt-tables.md). Each showed as too few rows, with no error.

| Cause | Fix |
|---|---|
| With `track_activities` off, a transaction shows no start | It counts as being as old as its session |
| One that imports a snapshot, as in `pg_dump -j`, is younger than that snapshot | The library in the standby has it show its exporter's start |
| An `ATTACH` between the steps of `DETACH CONCURRENTLY` used up the mark of the first | The mark goes only when it is acted on |

**Cost.** An untracked transaction may be ended, or waited for, though it began after the rebuild. `pg_stat_activity` shows an importer as older than it is.

**Test.** `test_readers_the_guard_misses.py`.
