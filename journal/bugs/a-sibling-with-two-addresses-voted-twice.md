# A sibling with two addresses voted twice

**Found by** a model-run test of the fixes for witnesses. A sibling with a lost write, listed by name and by number, outvoted the sound mirror.

**Cause.** Witnesses were told apart by their place in the list.

**Fix.** Evidence ends with the mirror's name, and each name counts once. A sibling of 0.3.0 gives none, and ignores ours.

**Cost.** None. **Tests.** `VerdictTest.ASiblingVotesOnceHoweverOftenItIsListed` and `test_miscounted_witnesses.py`.
