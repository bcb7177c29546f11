# WAL was skipped after a failover

**Found by** a model-run test of failovers and spares.

**How it showed.** After a switchover that lost nothing, mirrors halted at a gap for WAL that was in the new primary's `pg_wal`. The sender had an empty disk or an old one, or was a new spare.

**Cause.** A new log guessed where mirrors wait, and three guesses were wrong. It looked back only to the promotion. It did not look back at all after a break. And it spent the first segment that it could read on the digest.

**Fix.** On a promoted standby whose slot no sender has placed, a new log backfills from the oldest segment that the primary can read. The sender finds that by asking for WAL, since its role may not list `pg_wal`.
That segment's frames say that the hash of the one before is unknown, and `Compare()` then takes only a commit in the segment itself as proof. A backfill that meets missing or damaged WAL goes on with the next segment, where it used to give up.

**Cost.** A first installation on a plant that has failed over sends all that `wal_keep_size` keeps, at low priority. The search leaves a few errors in the plant's log.
The corporate side of 0.5.0 takes the oldest segment for another history, so a mirror that needs it halts as before, and its `verify` reports a fork.

**What failed.**
- Zeros for the unknown hash: they already stand in for the hash wherever reading begins.
- In simulator seed 392, a mirror that could not prove the backfill waited for ever, because the empty run that promises the backfill still claimed that WAL. It now claims only what has not been cut.

**Still open.** If the plant keeps no commit from before the mirrors' position, nothing can be compared. When the log ends exactly at a segment that is gone, there is not one common byte. The next record's back pointer and the timeline's history are the same after a restore that repeats the same work, so to trust them could join two histories.
Mirrors still halt there: `test_wal_with_no_commit_left_to_compare_is_no_gap`. On timeline 1, a sender with neither its disk nor its slot is still taken for a first installation.

**Test.** `tests/e2e/histories/test_wal_skipped_after_a_failover.py`.
