# The sender aborted when the WAL segments grew

**Found by** a model-run test of the operator's procedures.

**How it showed.** After `pg_resetwal --wal-segsize=64`, the sender failed an assertion at every start.

**Cause.** The ledger's positions were those of the old size. One was no longer a segment's first byte, and another had no segment before it.

**Fix.** Such positions are a gap, as `pg_resetwal` always makes one. The ledger's format is unchanged.

**Test.** `test_the_sender_outlives_a_change_of_the_segment_size`.
