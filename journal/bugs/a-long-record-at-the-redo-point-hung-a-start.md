# A long record at the redo point hung a start

**Found by** a model-run trial of the system's limits.

**How it showed.** A mirror stayed closed for 33 s, until its standby was restarted for a stall.

**Cause.** The mirror put at most one segment of the first record into `pg_wal`. So the standby began to stream there before it skipped to the waypoint, and then waited for WAL beyond the stream's window.

**Fix.** `Storage::ProvideRecord()` provides the whole record.

**Test.** `test_waypoints_go_on_after_the_plant_restarts_and_it_says_so_while_none_can_be_made` checks where the stream begins.
