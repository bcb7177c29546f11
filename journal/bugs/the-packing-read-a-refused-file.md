# The packing read a refused file, and had no deadline

**Found by** a model-run trial of history, and a review of the design.

**How it showed.** After a reload was refused for a typing error, no day was packed. A frozen packing would have stopped history too.

**Cause.** The mirror started the command with the file on the disk, and waited for it without a limit.

**Fix.** `ChildProcess` gives it the text that is in force, and ends it after 30 s without a sign of life, or a quarter of a day without progress.

**Test.** `test_the_packing_outlasts_a_refused_file_and_its_own_freezing` in `tests/e2e/lake/test_history_of_days.py`.
