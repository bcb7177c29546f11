# An export by a sender with no ledger was unproven

**Found by** a model-run test of the fixes for exports. With an empty `data_dir`, `export --wal-dir` signed a copy of the plant that was on the same timeline, and the mirror served its row.

**Cause.** With nothing shipped to compare with, the proof was skipped.

**Fix.** It refuses, so every export from files is proven. A sender that has lost its disk must ship again first, and an archive's machine can no longer export with the key alone.

**Tests.** `test_carried_wal.py`, `test_history_misjudged.py`. The test of two histories now has the sender ship each before it exports.
