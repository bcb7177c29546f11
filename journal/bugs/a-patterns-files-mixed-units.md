# The files of a pattern or a hypertable mixed units

**Found by** a model's reading of history's fixes.

**It showed as** visible files with the old values of a column that the plant had rewritten, and no warning.

**Cause.** The list had no columns for a pattern, and the comparison passed over hypertables.

**Fix.** A pattern's columns are listed by name, and the keeper compares their values and definitions. `--using` reads a file through one of the pattern's tables. A hypertable is compared as any table is.

**Test.** `tests/e2e/lake/test_history_columns.py`, `test_the_files_of_a_table_that_sql_cannot_read_follow_its_columns_too`. Its hypertables need a server with TimescaleDB.
