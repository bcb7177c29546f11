# A backfill or a cleanup needed decisions

**Found by** a model-run trial of history's fixes.

**It showed as** a dispute whenever an outage was filled in the day that a rolling retention was at, and one on every day for a plant that deletes bad readings each night.

**Cause.** A day that had both lost and gained rows was taken for one whose keys were updated. A decision on a recurring removal held only for its own day.

**Fix.** The first is a backfill if `DELETE`s account for the lost rows and no new row has the time and the values of one. `--leave-out` now holds for the later small removals at that age, unless they take a key's oldest rows.

**Test.** `tests/e2e/lake/test_history_of_days.py`, `test_a_nightly_job_covers_for_no_other_removal_and_a_backfill_needs_no_decision`, and two cases of `ShelfTest`.
