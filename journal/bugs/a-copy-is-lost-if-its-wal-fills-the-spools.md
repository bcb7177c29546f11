# A copy is lost if its WAL fills the spools

**Found by** a model-run test that checked a record of clients' requests.

**How it showed.** Autovacuum flooded the WAL during a first copy of 300 MB, with spools of 64 MB. The mirror said that the copy could no longer be completed.

**Cause.** A mirror fetches no WAL until it has the whole copy. By then both spools have evicted the first of it.

**What failed.** We let the mirror store the copy's WAL in its workshop as the copy arrived, and count that WAL as held. The copy was still lost. By our reading, a receiver takes a copy for useless once its first WAL is evicted, and then evicts that copy first. So it must also keep a copy that is being sent or fetched.

**Fix.** Both halves: see [WAL that waits on the mirror](../wal-that-waits-on-the-mirror.md).

**Test.** `test_wal_during_a_copy.py`, `SmallSpoolsCopyScenarioTest`, `RetentionTest`.
