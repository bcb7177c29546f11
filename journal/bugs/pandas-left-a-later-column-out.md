# pandas left a later column out

**Found by** a model-run trial of history.

**It showed as** a frame without a column that the plant had added, and 1.1234568 for 1.123456789 in one that it had widened.

**Cause.** pandas takes a directory's columns from its first file.

**Fix.** A file without rows now comes first, if the first day's columns are not today's. To write all older days again would double their room for each new column.
The cost is that DuckDB's `SELECT *` without `union_by_name` fails for such a table, where it was as wrong as pandas. A query that names its columns works, and is no longer narrowed.

**Test.** `tests/e2e/lake/test_history_columns.py`, `test_a_column_with_another_meaning_fails_until_it_is_settled`.
