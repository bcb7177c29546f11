# A blank segment hid a prepared transaction

**Found by** a model-run test of the standby.

**It showed** as restartpoints that all failed with "could not read two-phase state from WAL". The next `CREATE DATABASE` by file copy
then stopped replay for good, and a restart of the plant killed the standby.

**Cause.** A restartpoint that ends late in a segment makes the next one on the disk, all zeros. That segment then got a slot in memory.
Once the slot was freed, the server found the blank file, so it never asked the mirror for the real one.

**Fix.** The library takes a blank file of a spent segment for a missing one. Removing the file when its slot is given would race with the restartpoint.
It costs nothing.

**Tests.** `StorageTest.ABlankSegmentOnTheDiskDoesNotHideThatWal`, `tests/e2e/serving/test_held_wal.py`.
