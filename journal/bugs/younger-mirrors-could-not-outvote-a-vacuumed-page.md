# Younger mirrors could not outvote a lost write on a vacuumed page

**Found by** a model-run test of [the fix for the plant's two votes](the-plant-voted-twice.md), which caused it. Two reseeded mirrors and the plant only tied with the third, which served 199 rows for 99.

**Cause.** A vacuum moves a mirror's LSN without writing the page, so every all-visible page was taken for one that may have come from a copy.

**Fix.** Where the plant is among the witnesses, its own LSN decides that. It moves only with the content or an image.

**Cost.** On a vacuumed page, two mirrors that were built later than the third still need a base copy to outvote it, as the warning says.

**Tests.** `VerdictTest.ThePlantsLsnTells...` and `test_miscounted_witnesses.py`.
