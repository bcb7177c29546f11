# A rewrite of a silent tag passed for a widening

**Found by** the model-run trial of the first comparison, which left it as a limit.

**It showed as** old units in older days, after a `USING` that changed no row of the last two closed days.

**Cause.** The comparison stopped after two days or a million rows.

**Fix.** It covers all closed days that the plant has, in one pass. A rewrite has changed every page, so this grows with the change.

**Test.** `tests/e2e/lake/test_history_columns.py`, the case `silent_tag`.
