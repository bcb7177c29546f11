# A killed packing left other tables' pages among the files

**Found by** a model-run trial of history.

**It showed as** a group that read a table which is not kept, after the manual's `setfacl -R`.

**Cause.** The packing's server lay in `_records/_work`, and only a lock kept `setfacl` from it.

**Fix.** It lies in `history.work` under the mirror's `data_dir`, and stops before it fills that disk. That costs room there for the replayed pages and one sort. The history's own disk has no place outside the tree if that tree is its mount point.

**Test.** `tests/e2e/lake/test_history_columns.py`, `check_the_manuals_backup`.
