# A disputed hour hid the changes of its day

**Found by** a model's reading of the scan.

**It showed as** a corrected row's old value until midnight, in a day of hours of which another was disputed.

**Cause.** The scan compared no day that had a slice in doubt.

**Fix.** It leaves out only the plant's rows of that slice.

**Test.** `tests/e2e/lake/test_history_of_days.py`, `test_a_disputed_hour_hides_no_change_of_the_other_hours`.
