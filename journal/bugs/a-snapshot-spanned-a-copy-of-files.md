# A snapshot spanned a copy of a database's files

**Found by** model-run tests of restores and of a recorded cluster. A database that was made during a snapshot had 10 of 1,000 rows after `--out`, and no server of the past started.

**Cause.** Replay copies the template as the snapshot has it, with later changes. The sender and the standby knew that rule. The vault and `--out` did not.

**Fix.** The mirror reads the WAL that a snapshot spans. If that copies files, it stores nothing and tries again. `--out` refuses such a snapshot of 0.5.0.

Reading PostgreSQL showed a related case, which was not reproduced: replay drops a database's files without advancing `minRecoveryPoint`. So a snapshot now ends where replay stood, or after the drop that it was in.

**Cost.** Each snapshot reads the WAL since its start, and waits up to half a second longer. A plant that copies files during every snapshot gets none, and a warning.

**Test.** `test_snapshots_lose_nothing.py`.
