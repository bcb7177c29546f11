# A transaction missed a partition that its snapshot had

**Found by** a model reading PostgreSQL's source for [the opposite bug](drops-that-the-guard-misses.md). A `READ COMMITTED` transaction that had read a partitioned table once, summed it to 3 for 11 after
the plant had attached a partition.

**Cause.** `ATTACH PARTITION` does not lock readers out of the parent, and within a transaction PostgreSQL reads its invalidations only as it takes a lock that it does not have.

**Fix.** If a commit to a catalog has been sent since the transaction began, a session that has read a command sets PostgreSQL's own flag for catching up on invalidations. It costs a look at their queue.

**Not covered.** A commit that is replayed after the command is read, as within a function. [A later fix](a-plan-missed-a-migration-that-it-waited-for.md) covers most of that.

**Test.** `test_a_later_snapshot_of_the_same_transaction_has_the_attached_rows`.
