# A reseed for damaged files passed a fork after a restart

**Found by** a model-run test of [the earlier fix](a-reseed-for-damage-passed-a-fork.md).

**It showed** as lost rows. A damaged mirror had an order, and a new database from beyond a fork that it had not seen. It was restarted with the link up, and replaced its database 0.4 s later with no second order.

**Cause.** The mirror stopped counting as being at a fork with the first beacon. But the judge names a fork only on a beacon that was made after the tip last moved, or after the start.

**Fix.** It counts as being at a fork until the plant's run is known to lie on its branch, or the judge has weighed such a beacon. The first condition serves a busy plant, where the tip never stands still.

**Cost.** After the sender has restarted, a new database that is not proven to continue the damaged one waits for such a beacon. The status may ask for an order meanwhile.

**Left**, by reading: if the plant's new history has grown past the tip, the fork shows only once its WAL has been compared. An earlier order might pass it in that time.

**Test.** `test_reseed_for_damage_across_a_restart.py`.
