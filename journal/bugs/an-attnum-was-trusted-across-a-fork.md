# An attnum was trusted across a fork

**Found by** a model-run trial of history, and a model-run review of what the code assumes of PostgreSQL.

**It showed as** an abandoned column's values under a new column's name after a restore, and 11,000 amps for 40 after a move by `pg_dump`.

**Cause.** An equal OID and attnum counted as the same column, though a restored plant and a new cluster give the same numbers again.

**Fix.** Each gap or fork begins a new generation of the table, whose columns go by their names and are compared with the plant's rows. [The decision](../what-a-kept-column-means.md) has the details.

**Test.** `tests/e2e/lake/test_history_columns.py`, `test_no_number_or_position_counts_beyond_a_fork`.
