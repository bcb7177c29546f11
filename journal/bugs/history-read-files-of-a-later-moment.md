# History read files of a later moment

**Found by** a model-run record of clients' requests, and a model-run trial of history.

**It showed as** a new history's readings joined to the old history's tags on a mirror that was halted at a fork, and 640 rows and then 641 in one `REPEATABLE READ` transaction.

**Cause.** Each statement took the newest index, whatever its mirror had replayed and its snapshot saw.

**Fix.** Each moment records its run, its last transaction and its last commit's time. A plan that does not see a moment goes by an earlier cut, and fails for an unseen day that the plant may have dropped.

**Test.** `tests/e2e/lake/test_history_columns.py`, `test_no_number_or_position_counts_beyond_a_fork`.
