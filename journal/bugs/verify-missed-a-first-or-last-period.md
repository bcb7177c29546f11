# Verify missed a first or last period

**Found by** a model-run review of the documented limits.

**How it showed.** `verify` passed a copy of a vault that lacked its first or last period.

**Cause.** Nothing in a period told of its neighbours.

**Fix.** When a period begins, it and the one before each get an empty receipt for the other. Expiry removes the later one's before it removes the earlier period. `verify` reports a receipt without its period as a gap.

**Cost.** Two empty files for each period. Periods that 0.5.0 began have none, and a crash just as a period begins can leave them out.

**Test.** `tests/e2e/past/test_missing_periods.py`.
