# A patch that was taken during a bulk load closed the mirror

**Found by** a model-run test of the fixes for patches. While a transaction with over 64 subtransactions was open on the plant, the patched standby admitted nobody. After a second gap it never did.

**Cause.** The old files were given up once the WAL up to the patch's end was here. PostgreSQL opens only once it knows all running transactions, which can be much later.

**Fix.** `FirstSnapshot` follows PostgreSQL's rule through the patch's WAL, and the mirror fetches on until it is met. Meanwhile it answers from its old files, and its status says what it waits for.
If that WAL is lost, the patch is given up and nothing has changed.

**Tests.** `FirstSnapshotTest`, `test_patch_in_a_bulk_load.py`.
