# A dropped key ended a history

**Found by** a model-run trial of history.

**How it showed.** The packing refused the table with that key in the settings, and refused the settings without it.

**Cause.** Every key had to exist.

**Fix.** Later files are sorted by the keys that are left, and two files are compared by the keys that both have.

**Test.** `test_what_cannot_be_read_stops_no_later_day` in `tests/e2e/lake/test_history_of_days.py`.
