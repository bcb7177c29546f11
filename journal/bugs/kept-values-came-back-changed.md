# Kept values came back changed

**Found by** a model-run trial of history, a model-run trial of other systems' public bug reports, and a model-run review of what the code assumes of PostgreSQL.

**It showed as** 10 for 10.6250 on PostgreSQL 15.1, a hundred times the amount of `money` under another `lc_monetary`, and `infinity` for PostgreSQL's last finite timestamps.

**Cause.** `int64_div_fast_to_numeric` is wrong in that release. Text was parsed under the reader's settings. 64 bits cannot count those timestamps from 1970, and they were clamped to the number for infinity.

**Fix.** A decimal is its digits times a power of ten. `money` is read by its digits, which no locale changes, and within another type it must print as it was written. `array_nulls` and `xmloption` are fixed while a value is parsed. A timestamp that overflows is marked, and fails a scan. The records' text did not change, so that days from before and after the upgrade still compare.

**Test.** `tests/e2e/lake/test_history_columns.py`, `test_values_come_back_exactly_or_fail_and_other_programs_get_numbers`. No test runs 15.1.
