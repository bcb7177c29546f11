# A receiver did not export WAL that only a later run proves

**Found by** a model-run test of the fixes for exports. Its mirror had replayed that WAL. [The fix for a clone's WAL](an-export-took-a-clones-wal.md) caused this.

**Cause.** An export took only runs on the roll, and a mirror's proof never reaches the roll.

**Fix.** `verify`'s comparison also tells how far two runs are proven to agree. A run is exported if all that is held of it agrees with one that is, and none contradicts it.
It must be all, since `import` vouches for a whole run. If the exporter heard only a clone's first, common WAL, and the importer heard more of that run, the import would vouch for the rest too.

**Tests.** `ExportTest`, `test_carried_wal.py`.
