# Late rows were thrown away

**Found by** a model-run trial of history.

**How it showed.** Right readings came after bad ones had been left out, and history kept 56 of 80 rows. After a key had become text, it kept 80 of 104.

**Cause.** Late rows were matched with the files by key and time alone. If keys had different types, any batch that was no larger than the day counted as known.

**Fix.** A day that the plant still has takes its rows as they are. For a dropped day, a row is known only if a file has it with the same values. Keys of different types are compared by one spelling.

**Test.** `RowsForADroppedDayAreLateUnlessAFileHasThemWithTheSameValues`, and `test_no_row_is_lost_unseen` in `tests/e2e/lake/test_history_of_days.py`.
