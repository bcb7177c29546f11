# A clone passed for the successor of a later run

**Found by** simulator seed 46016743.

**It showed** as a mirror that took a clone's WAL. The clone had the primary's memory. Between cuts, receivers heard one beacon of the clone, one of the plant's restarted sender, and two more of the clone.

**Cause.** A run in a known life is followed after two beacons, unless another has interrupted it. Only a beacon in step with an earlier one counted, since a lone one may be late. The plant's was its first to be heard.

**Fix.** A beacon also interrupts a run that its own cannot have come before. That run must then be heard alone for 2 s.

**Not taken.** Three beacons for two. The seed then passed, but only the bound had moved.

**Cost.** A takeover whose order cannot be proven waits 2 s, if a late beacon of the old sender comes between. None of 700 seeds with `--twins` failed.

**Test.** `PinnedScenarioTest.ACloneIsNotTakenForTheSuccessorOfARunThatBeganAfterIt`. It was not shown on real processes.
