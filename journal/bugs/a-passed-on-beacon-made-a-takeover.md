# A beacon that was passed on made a clone look like a takeover

**Found by** simulator seed 97200445 with `--clones 100`. A clone with the primary's memory started just as the plant crashed, under heavy loss, and a mirror took its WAL.

**Cause.** One receiver heard the clone, and then the original, so it did not vouch. It passed the clone's beacon on, and its peer got that after the original's last.
The peer went by the order of arrival, and saw a takeover. It also counted the borrowed beacon as the first of the three that it must hear itself. So a node could have known.

**Fix.** A beacon that is passed on counts against its run if another run has been heard since its date, and never counts among the three.

**Test.** `PinnedScenarioTest.AClonesBeaconThatAPeerPassesOnLateMakesNoTakeover`.
