# The plant's disk voted twice

**Found by** a model-run test of base copies. A byte rotted on a plant without checksums, and one of two mirrors was reseeded. That mirror and the copy outvoted the only good one, which rebuilt from the bad copy.

**Cause.** Witnesses counted as one only if a mirror had the page from another mirror.

**Fix.** A side has as many votes as it takes faults to make it wrong. One fault on the plant explains the plant and every mirror that copied the page after all of the other side had it.

The first idea was to count every copied page as the plant's vote. Then three mirrors from one first copy could never outvote a damaged one among them, on most of a historian's pages.

**Cost.** Where a mirror really has lost a write and its only sibling was built later, the two cases look alike. That is now a tie with a warning, until a third mirror that has the page from the WAL decides or an operator reseeds.

**Tests.** `VerdictTest.ThePlantsDiskVotesOnceHoweverManyHaveCopiedItSince`, and the test of the plant's two votes in `tests/e2e/bugs`.
