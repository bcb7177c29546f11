# WAL that could be proven was shunned

**Found by** a model-run test of races, and by the simulator, whose checker accepted it in 410 of 50,000 seeds.

**It showed** in two ways. After 400 restarts of the sender, a 14 s outage took 80 s to heal, since each beacon names one run. And a run that ended unheard was lost
for good if its sender then lost its disk, though a receiver held it.

**Cause.** Only a beacon could say that a run was the plant's.

**Fix.** A frame's digest names all the WAL before it, so a run that is vouched for proves whatever it continues. `Scout` reads ahead of the tip through the other runs, storing nothing,
until it meets one. The branch then follows them up to that joint and no further, since a clone's run begins with the plant's WAL. That bound is in the `branch` record.
No gap is declared while such a proof may yet come. It costs a second reading of up to one WAL segment for each run.

To have each run name the one before was rejected. That fails for a sender that has lost its disk, for a spare, and for every sender of 0.3.0.

**Tests.** `ProofTest.*`, `ScenarioTest.ARunThatEndedUnheard*`, `test_a_short_outage_heals_soon_after_many_restarts_of_the_sender`. The simulator's checker now looks for such a joint itself.
