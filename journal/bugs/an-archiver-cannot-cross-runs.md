# `pg_receivewal` could not go on at a newer mirror

**Found by** a model-run test of clients. A mirror that was built after a restart of the sender denied having WAL that its receiver held.

**Cause.** `ArchiveFeed` asked only for the run of the branch's first leg.

**Fix.** `TraceBack` finds the runs before that one, and proves each to lead on to the next as a mirror would. That reads up to a WAL segment for each, once for a connection.

**Tests.** `AncestryTest`, `test_archive_across_runs.py`.
