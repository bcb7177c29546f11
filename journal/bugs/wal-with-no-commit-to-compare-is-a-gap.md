# WAL with no commit left to compare is a gap, though it is the same

**Found by** reading the code, and shown by a model-run test that lets the slot pass the last commit during an import.

**Cause.** Only a commit [proves one history](../proof-of-one-history.md), and the plant has recycled the last one.

**Why it stays.** A plant that was restored, and repeated the import after another commit, has the very same bytes in all the WAL that is left. Its slot and
its timeline are the same too. Two other proofs were weighed, and neither was built:

| Proof | Why not |
|---|---|
| The primary has not restarted since | A machine that is resumed from a snapshot of its memory has not either. It also covers no crash and no failover |
| The time of the last commit, from `pg_last_committed_xact()` | It needs `track_commit_timestamp`, and any later commit replaces it |

To accept such WAL would turn a reseed into a wrong answer.

**Fixed for a new standby.** The restart soak halted in 3 of 5 runs, when it failed over to a standby that had just been made. A backup has segments of its own, and a quick one holds no commit. After a failover, a backup's checkpoint now counts as a shutdown's does, in either segment of the digest. The sender also tries those two segments alone before it falls back to one.

**Cost.** A fork goes unseen if both histories began a backup at the same position in the same second, with the same WAL and no commit since.

**Tests.** `test_a_failover_to_a_standby_whose_backup_holds_no_commit` passes. `test_wal_with_no_commit_left_to_compare_is_no_gap` is expected to fail.

The rest is open. So is a standby without `wal_keep_size` that recycles all shipped WAL before the sender connects.
