# A backup of history kept rows twice

**Found by** a model-run trial of history.

**It showed as** two files for one day in the backup, and a `verify` that failed on it.

**Cause.** The manual's `rsync` removed nothing.

**Fix.** It has `--delete`, with `_records` protected. A plain `--delete` would have emptied the backup on a night when the history's disk was not mounted. The backup now also keeps each replaced draft.

**Test.** `tests/e2e/lake/test_history_columns.py`, `check_the_manuals_backup`.
