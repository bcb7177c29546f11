# An idle writer ended all waypoints

**Found by** a model-run trial of a mirror's database.

**How it showed.** After 500,000 transactions beside one open transaction and one finished job with 100 savepoints, a crash replayed all WAL since the checkpoint. Nothing warned.

**Cause.** Each draft searched `pg_subtrans` from the oldest open transaction on, and gave up at a bound.

**Fix.** Replay keeps its list of open transactions from one look to the next, and searches only those that ran then or have begun since. A list of the assignment records alone would miss the subtransactions of prepared transactions, which PostgreSQL restores without a record. A mirror that can make no waypoint warns.

**Test.** `test_neither_an_idle_writer_nor_many_savepoints_spoil_a_waypoint_or_a_stand_in` and `ItSaysWhyThereIsNoneOnceSeveralHaveBeenMissed`.
