# A retention took rows that no midnight had seen

**Found by** a model's reading of the limits against the promises.

**It showed as** a late row that was missing for good, and a corrected reading with its old value, in the day that the plant dropped next.

**Cause.** History read the plant only at midnights.

**Fix.** The step finds such a retention in the WAL, and [reads the moment before it](../retention-correction-or-move.md#rows-that-came-and-went-between-two-midnights) first.

**Test.** `tests/e2e/lake/test_history_of_days.py`, `test_what_the_plant_writes_just_before_its_retention_is_kept`.
