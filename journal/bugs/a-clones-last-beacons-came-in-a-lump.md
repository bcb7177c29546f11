# A clone's last beacons came in a lump

**Found by** simulator seed 91370520, in which an empty mirror built from the clone's base copy, and no node said `two_plants`.

| Time, s | What the receiver heard |
|---|---|
| 14.7 to 25.8 | The clone alone, so it vouched for it. That is the known limit. The clone's clock is 8 s ahead, and from 15.7 s packets take 4.5 s |
| 25.9 to 26.7 | The original too, in two short runs. It is behind in its clock and its WAL, so it passes for a late echo |
| 27.1 to 27.2 | The delay ends. One lump has 23 beacons of the original and 16 of the clone, which overlap by over 3 s. The original can no longer be an echo |
| After that | The original alone, since the clone has stopped |

Two runs are two plants if each speaks after the other began. An untimely run needs three beacons for that, and only beacons that arrived in step counted.
The clone had two after the original's last run began. The 16 in the lump were ignored, though the delay gauge had dated each correctly. So the receiver could have known.

**The fix.** A beacon that is out of step now counts too, if its date, less its delay, lies as far from the last counted beacon as the run's own clock says.
Lumps once gave [false alarms](../two-plants.md#what-we-got-wrong-on-the-way). A lump whose delay is unknown fails this test, since all its beacons get one date.
Vouching is unchanged: only beacons that arrive in step show that a run is alone.

To date a run from the start of the last one of its clock and life should also have passed this seed. It was not tried, since it would still ignore the lump.
A run that is first heard in a lump, on a clock that no gauge knows, still counts only from the lump's arrival.

**Tests.** `TwoPlantsTest.BeaconsThatAQueueHasHeldBackStillShowTwoPlants`, and the seed is pinned.
