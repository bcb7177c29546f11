# A Windows path failed a kept column

**Found by** a model-run trial of history.

**It showed as** a column of a WIN1252 database that failed for good, since a value had `\2027` in it.

**Cause.** A value that cannot be UTF-8 is kept with its bytes escaped, and the scan took any such text for an escape.

**Fix.** The list notes each file for which nothing had to be escaped. Only the other files, and those of 0.6.0, still fail for such a text.

**Test.** `test_no_query_fails_for_a_backslash_or_for_a_day_that_its_conditions_leave_out` in `tests/e2e/lake/test_history_columns.py`.
