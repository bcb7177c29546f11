# A late mount reset the vault's age

**Found by** a model-run test of restores. After one start before the disk was mounted, expiry deleted a moment that was 11 s old, in a window of 60 s.

**Cause.** The mirror kept the empty directory's age of 0, and wrote it into the real vault. The next start took an earlier period's age, so the new snapshots looked old.

**Fix.** The mirror takes the lock and the age again whenever the directory's periods change, and uses the greatest age of any snapshot or WAL. Nothing counts as old that follows something young, which covers the ages that 0.5.0 has written.
Comparing the lock's inode would have missed files that are put back. An age in the `data_dir` would have expired a younger vault that was put in its place.

**Cost.** One listing of a directory, twice a second.

**Tests.** `test_expiry_needs_proof.py`, `expiry_test.cc`.
