# Rows without a time were in no day

**Found by** a model-run trial of what the code assumes of other software.

**How it showed.** With a `NOT NULL` that was `NOT VALID`, a sum was 24 for 1,024.

**Cause.** The packing and the scan took the catalog's word that the time is never null.

**Fix.** Such rows belong to the first slice, with those from before 1970. Nothing asks the catalog any more.

**Test.** `test_changes_at_any_age_are_right_or_refused_and_need_no_decision` in `tests/e2e/lake/test_history_of_days.py`.
