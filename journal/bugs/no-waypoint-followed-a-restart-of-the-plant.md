# No waypoint followed a restart of the plant

**Found by** the check of release 0.6.0.

**How it showed.** A crash at peak load just after the plant's restart closed both mirrors, for 18 and 51 s.

**Cause.** No waypoint may skip a shutdown checkpoint, so none was drafted before the next restartpoint. PostgreSQL waits for its timer or its WAL limit, and then spreads that restartpoint.

**Fix.** Once a waypoint is due and a checkpoint has been replayed, replay asks for a fast restartpoint. After a promotion, the new primary's first checkpoint must still end first, and the status says so.

**Test.** `test_waypoints_go_on_after_the_plant_restarts_and_it_says_so_while_none_can_be_made`.
