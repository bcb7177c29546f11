# WAL under a revoked key passed for a hole in repair

**Found by** a model-run test that restored a sender with its old key file, and later gave it the new one. The mirror said `repairing`, and nothing said why that never ended.

**Cause.** The sender repairs the frames that it signed in between, and each node refuses them. That showed only in a counter.

**Fix.** A node that refuses a frame for its revoked key names the key and the cures in `trouble`.

**Second fix.** The mirror still said `repairing` until the sender had evicted that WAL. Now a receiver remembers the WAL of each frame that it refuses so, and lists a hole in it as evicted.
The mirror halts at a gap and names the range, and `export --wal-dir` signs it with the new key. A repair also used to stop at the first such frame, and so never stored the sound ones after it.
A halt was first thought to let a thief of the old key stop mirrors. But the receiver goes on collecting, and the mirror resumes if sound frames come, so he can only rename a hole that is there anyway.

**Cost.** A receiver that restarts says `repairing` until the next repair of those frames.

**What lost.** The sender is not told of revocations, so it would have to sign its whole spool again at each rotation, and repair all of that as a new run.

**Test.** `test_wal_under_a_revoked_key_is_not_called_a_hole_in_repair`.
