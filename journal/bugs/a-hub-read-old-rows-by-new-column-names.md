# A hub read old rows by new column names

**Found by** a model-run trial of [the fix that gave a statement one moment](one-statement-on-a-hub-saw-half-of-a-commit.md). No release had the bug.

**It showed** when a plant, between two scans, copied a column to another, dropped it and gave the other its name. A sum was 0, though it was 10 before and after that commit.

**Cause.** The second scan read the snapshot's rows by the present catalog. The look for redefinitions left out `pg_attribute`.

**Fix.** The look compares each changed column's name in the snapshot with its name now. To count every changed row would have failed statements after a `GRANT` on a column.
But those rows may be the only trace of `ALTER TABLE ... INHERIT` in the snapshot. So any change of a column counts if the statement also uses a table that may be a parent.

**Cost.** Such a statement fails with 40001. So can one that uses a partitioned table while the plant grants a right on a column.

**Test.** `swapped_columns` and `new_child` in `tests/e2e/hub/test_one_moment.py`.
