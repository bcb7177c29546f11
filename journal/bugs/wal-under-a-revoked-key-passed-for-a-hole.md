# WAL under a revoked key passed for a hole in repair

**Found by** a model-run test that restored a sender with its old key file, and later gave it the new one. The mirror said `repairing`, and nothing said why that never ended.

**Cause.** The sender repairs the frames that it signed in between, and each node refuses them. That showed only in a counter.

**Fix.** A node that refuses a frame for its revoked key names the key and the cures in `trouble`.

**Left.** The mirror itself says `repairing` until the sender has evicted that WAL. To halt it on such a frame would let a thief of the old key stop mirrors.
The sender is not told of revocations, so it cannot know to sign those frames again.

**Test.** `test_wal_under_a_revoked_key_is_not_called_a_hole_in_repair`.
