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

**Test.** `test_wal_with_no_commit_left_to_compare_is_no_gap`.

Open.
