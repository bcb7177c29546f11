# A patch that is taken during a bulk load closes the mirror

**Open.** **Found by** a model-run test of the fixes for patches. While a transaction with over 64 subtransactions is open on the plant, the patched standby admits nobody. After a second gap it never does, and it needs a whole copy.

**Cause.** The old files are given up once the WAL up to the patch's end is here. PostgreSQL opens only after a record of running transactions that has not overflowed, which can come much later.

**Not tried.** Fetching on until the WAL has such a record, or a shutdown checkpoint.

**Test.** `test_patch_in_a_bulk_load.py`, which is expected to fail.
