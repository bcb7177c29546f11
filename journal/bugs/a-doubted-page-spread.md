# A page in doubt spread when the sound mirror was damaged elsewhere

**Found by** a model-run test of the proof. Two mirrors differed on one page. The sound one then lost a page of another table, was rebuilt from the other, and both had the wrong rows with no warning.

**Cause.** Any damage retracted all that a mirror had said, which cleared its sibling to seed it. [The fix for a missed retraction](a-sibling-missed-a-retraction.md) had widened that.

**Fix.** A mirror retracts only the piece on which it was outvoted. Otherwise it is silent until its new database can be compared, and its old words stand.

**Cost.** If the mirror with the wrong page is the one that is damaged elsewhere, its only sibling does not seed it. It needs a base copy, as after the loss of its disk.

**Test.** `test_kindred_witnesses.py`.
