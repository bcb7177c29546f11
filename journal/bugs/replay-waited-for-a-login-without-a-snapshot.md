# Replay waited for a login that had no snapshot

**Found by** the project's own test of `VACUUM FULL`, on an overloaded machine.

**How it showed.** An audit mirror stopped for good with a catalog locked, and logins hung. It recurred in one of 24 runs that shared six cores. One of the mirror's own logins waited for the catalog all the while.

**Cause.** The mirror ended such a login only if it had a snapshot. But `ResolveRecoveryConflictWithVirtualXIDs()` waits until a transaction has ended, and a login takes and drops several snapshots within its one transaction. This comes from PostgreSQL's source. The stuck login's snapshot was not recorded.

**Fix.** Any login that waits for a catalog is ended once replay has waited for a second.

**Cost.** A few more logins fail during `VACUUM FULL`, where they would have waited.

**What failed.** The first guess was a new check of collations, which also reads the catalogs. Ten runs with more cores all passed.

**Test.** `ReplayWaitTest.ALoginThatWaitsForACatalogIsEndedThoughItHasGivenUpItsSnapshot`, and `tests/e2e/serving/test_held_wal.py`.
