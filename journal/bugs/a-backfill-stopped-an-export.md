# A backfill stopped an export for the plant

**Found by** a model-run trial of the fixes.

**It showed** after a failover with an empty sender. `export --for-plant` asked for `--partial`, though it had every commit.

**Cause.** A backfill's first segment lacks the hash of the one before, and the export compared whole digests.

**Fix.** That hash is left out where it is unknown. Reading found more cases.
A backfill that ended before the base copy counted as newer WAL if it was shipped after the chain's last frame. Its time is now ignored.
A mirror that restarted within a backfill's first segment took the unknown hash into its tip as it started, which then did not match its own WAL. `Branch::Advance` now keeps the hash that it knows. CI hit this case, in `test_an_empty_sender_ships_the_segment_of_the_promotion`.
`BranchWriter::Rehash` would have done the same with a backfill that joins at a segment's first byte. It now takes the tip's hash.
The audit's comparisons, the scout and the vault's recorder already allowed for it.

**Cost.** None.

**Tests.** `tests/e2e/past/test_export_after_a_backfill.py`, `known_wal_test.cc`, `follower_test.cc` and `branch_test.cc`.
