# A stand-in was made from a cached snapshot

**Found by** a model-run reading of PostgreSQL's sources.

**How it showed.** A clean restart during an import with 60,000 savepoints died of "too many KnownAssignedXids".

**Cause.** `GetSnapshotData()` reuses a snapshot until a transaction ends. It then did not show that subtransactions had overflowed, and all were saved as running.

**Fix.** `snapXactCompletionCount` is cleared before each call.

**Test.** `test_neither_an_idle_writer_nor_many_savepoints_spoil_a_waypoint_or_a_stand_in`.
