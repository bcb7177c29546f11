# A row whose time was put right counted twice

**Found by** a model-run trial of history's fixes.

**It showed as** 2,006 rows for 2,003, after the plant had corrected a new device's clock, and likewise for null times.

**Cause.** A key's oldest rows that left a closed day passed for retention, wherever they had gone.

**Fix.** A retention deletes, so [the WAL's `DELETE`s must account for the rows](../retention-correction-or-move.md).

**Test.** `tests/e2e/lake/test_history_of_days.py`, `test_a_row_whose_time_is_put_right_counts_once`.
