# An export by a sender with no ledger is unproven

**Open.** **Found by** a model-run test of the fixes for exports. With an empty `data_dir`, `export --wal-dir` signed a copy of the plant that was on the same timeline, and the mirror served its row.

**Cause.** With nothing shipped to compare with, the proof is skipped.

**Not tried.** Refusing. The test of two histories makes its exports that way, and would need another.

**Test.** `test_carried_wal.py`, which is expected to fail.
