# A receiver does not export WAL that only a later run proves

**Open.** **Found by** a model-run test of the fixes for exports. Its mirror had replayed that WAL. [The fix for a clone's WAL](an-export-took-a-clones-wal.md) caused this, and stays, since that bug gave wrong rows.

**Cause.** An export takes only runs on the roll, and a mirror's proof never reaches the roll.

**Not tried.** Keeping a run as far as it provably joins a later one that is vouched for.

**Test.** `test_carried_wal.py`, which is expected to fail.
