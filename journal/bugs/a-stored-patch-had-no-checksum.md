# A stored patch had no checksum

**Found by** a second reading of the patch code, and shown by a model-run test of base copies. One flipped bit in the stored `pg_xact` gave 0 rows for 1,000, as `live`.

**Cause.** The patch was stored and read back as bare records, and the manifest was learned from the result.

**Fix.** The stored patch is held against its CRC before the database is taken out of service, so rot until then costs nothing. From there on the patched files are held against
[the same sums as a whole copy](a-half-built-copy-was-believed.md), which also covers the pages that the patch left in place.

**Cost.** The patch is read once more while the mirror is closed. Rot after that point costs a new database.

**Tests.** `PatchTest.OneThatRotsWhileItWaitsIsRefusedBeforeAnythingIsWritten`, and the test of a rotten patch in `tests/e2e/bugs`.
