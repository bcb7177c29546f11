# A nightly job covered for any older delete

**Found by** a model-run trial of history's fixes.

**It showed as** 1,120 rows for 1,119: a bad reading that the plant had deleted stayed in answers.

**Cause.** Once removals had recurred at one age, every removal at a greater age counted as the same job's. Each night also brought back the removals that awaited a decision.

**Fix.** A job does not come back to a day that it has passed. Only a removal from a later day is its own.

**Test.** `tests/e2e/lake/test_history_of_days.py`, `test_a_nightly_job_covers_for_no_other_removal_and_a_backfill_needs_no_decision`, and `ShelfTest.ARemovalFromADayThatARetentionHasPassedIsNoPartOfIt`.
