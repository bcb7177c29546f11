# A drill passed wrong rows

**Found by** a model-run test of restores.

**How it showed.** Drills passed a snapshot that had lost an update, and one with a wrong row.

**Cause.** A drill compared a restore only with its own indexes.

**Fix.** It restores the same position from the last signed copy, or else the oldest snapshot, and compares a hash of every table. A snapshot that differs from a signed copy is no longer used, nor are the later ones. `drill --unproven` tests those of 0.5.0.

**Cost.** A second restore, which replays all WAL since the copy, and a hash of every value. It stops before it fills its disk. Its time on a large database was not measured.

**Limits and rejected ideas.** The snapshot just before is no reference, since a loss is inherited. Sequences are not compared, and indexes only by their number of entries.

**Test.** `tests/e2e/past/test_vaults_that_seem_sound.py`, and `tests/e2e/past/old_vault_check.py` on a vault that 0.5.0 got wrong.
