# Labels, fields and formulas changed unseen

**Found by** a model-run trial of history, and a model-run trial of other systems' public bug reports.

**It showed as** `open` for `tripped` after a label was renamed and given again, shifted fields of a composite type, and a virtual column's former formula.

**Cause.** A column was suspect only if its table had got a new file, and these commands write none.

**Fix.** The list has each column's labels, fields and formula. If one of them is gone, the column awaits a decision. [The decision](../what-a-kept-column-means.md) has the details.

**Test.** `tests/e2e/lake/test_history_columns.py`, the cases `label`, `fields` and `formula`, and `test_history_through_any_alter.py`.
