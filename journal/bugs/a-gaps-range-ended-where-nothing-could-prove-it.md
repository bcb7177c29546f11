# A gap's range ended where nothing could prove the join

**Found by** a test that failed once in CI, and then in 19 of 48 runs with two workers on each core.

**Cause.** After a gap, a sender ships its live log from a new segment, and [what the plant still has before that](../backfill.md) as a backfill.
If the backfill reached a receiver before the mirror halted, the range that the mirror asked for ended at the backfill's first byte.
A backfill knows nothing of the WAL before it, so after the import the mirror halted again, and now advised a reseed.

**Fix.** The range goes on to where a live run begins. A mirror that stands at such a join all the same names the rest as a gap.

**Cost.** The export also holds the backfill's WAL.

**Tests.** `JudgeAtABackfillTest`. The test that had failed, `test_export_signs_no_segment_that_a_drill_has_overwritten`, passed 24 of 24 such runs.
