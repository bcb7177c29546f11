# A filled column read as its default

**Found by** a model-run trial of history, and a model-run trial of other systems' public bug reports.

**It showed as** 0 in 240 of 640 rows that all had 192 on the plant, after `ADD ... DEFAULT 0` and an `UPDATE`. Without a default, a table with no row in its last closed day gave nulls.

**Cause.** Only a column without a default was looked at, and only in the last closed day.

**Fix.** What the catalog gives for older rows must be in every closed row that the plant has, and there must be one. Otherwise the column is listed as rewritten, so an operator can now settle it. [The decision](../what-a-kept-column-means.md) has the details.

**Test.** `tests/e2e/lake/test_history_columns.py`, the cases `filled` and `filled_early`.
