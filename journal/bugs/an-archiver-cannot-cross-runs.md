# `pg_receivewal` cannot go on at a newer mirror

**Open.** **Found by** a model-run test of clients. A mirror that was built after a restart of the sender denied having WAL that its receiver held.

**Cause.** `ArchiveFeed` asks only for the run of the branch's first leg.

**Not tried.** Walking back through the runs that provably join it.

**Test.** `test_archive_across_runs.py`, which is expected to fail.
