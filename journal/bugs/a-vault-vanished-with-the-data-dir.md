# A vault vanished with the `data_dir`

**Found by** a model-run test of the vault and its evidence.

**How it showed.** A mirror lost the disk that had both. It began a new vault, and nothing warned.

**Cause.** Only a file in the `data_dir` remembered the vault.

**Fix.** A mirror that starts with no database and no vault warns if a receiver says that it has served before.

**Cost.** It also warns if a mirror is wiped and given its first vault in one step. Removing `vault.period` ends that.

**Limits and rejected ideas.** If every receiver has lost its disk too, nobody remembers.

**Test.** `tests/e2e/past/test_vaults_that_seem_sound.py`.
