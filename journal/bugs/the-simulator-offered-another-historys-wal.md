# The simulator offered another history's WAL

**Found by** simulator seeds 41006088 and 41008477.

**It showed** as a "needless halt". The plant had been restored twice, and the mirror was halted at the end of a history that the plant had left. That halt was right.

**Cause.** The checker asked whether a run that nobody vouches for leads on to one that is vouched for. It did not ask whether that run continues the mirror's own WAL.

**Fix.** It does now, by the world's own record of the histories. The product is unchanged.

**Test.** `PinnedScenarioTest.AMirrorOnAHistoryThatThePlantLeftMayHaltBesideTheNewOnesWal`.

**A check that had become looser.** A model-run review found that the simulated operator gave a reseed whenever a mirror asked for one, so a needless request passed. It now does so only if the world's record shows the mirror stranded.
