# A span began inside `DROP DATABASE`

**Found by** a model-run test of the vault and its evidence.

**How it showed.** The first time that the vault listed was restored without a database that the plant still had then.

**Cause.** A span's times began at the last commit before its first snapshot's end. Replay must reach that end, and a drop acts before it commits.

**Fix.** If a drop has begun between that commit and the snapshot's end, the span begins with the next commit.

**Cost.** Opening a vault reads the WAL between those two points.

**Limits and rejected ideas.** Always beginning at the next commit would leave an idle plant with nothing to restore, since the sender's heartbeats do not commit.

**Test.** `tests/e2e/past/test_vaults_that_seem_sound.py`.
