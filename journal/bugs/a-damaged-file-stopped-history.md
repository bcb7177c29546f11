# A damaged file stopped history

**Found by** a model-run trial of history.

**How it showed.** One wrong bit in a draft, and one correction of that day, stopped all later packing.

**Cause.** The step had to read the draft to find its vanished rows.

**Fix.** The day gets the plant's rows and is disputed. If the file is put back, the next step compares it.

**Test.** `ADamagedFileDisputesItsDayUntilItIsPutBack`, and `test_what_cannot_be_read_stops_no_later_day` in `tests/e2e/lake/test_history_of_days.py`.
