# Two plants' enums no longer united

**Found by** a model-run trial of the fixes.

**How it showed.** A `UNION` of two plants' tables failed with 42846, if their enums had the same labels and different names. It worked in 0.5.0.

**Cause.** [A fix](a-new-label-split-a-hubs-enum.md) made the hub go by names alone.

**Fix.** Enums with the same labels are one type again, unless a plant has both and so refuses that too.

**Cost.** Once only one of them gains a label they part, as in 0.5.0, and statements must be prepared again.

**Test.** The last two in `tests/e2e/hub/test_widened_columns.py`.
