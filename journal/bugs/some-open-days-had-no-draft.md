# Some open days had no draft

**Found by** a model-run trial of history.

**How it showed.** Rows that filled an outage, or bore times of the next two days, lived through a midnight. After an early removal they read as 0, with no dispute.

**Cause.** To save counting, a step looked only at the last two days, those that closed, and the far future.

**Fix.** A step drafts every day whose pages have changed. So today has a draft too, and a row of a clock that is ahead now disputes its day if the plant deletes it.

**Test.** `test_no_row_is_lost_unseen` in `tests/e2e/lake/test_history_of_days.py`.
