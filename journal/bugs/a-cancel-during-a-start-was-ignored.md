# `reseed --cancel` did nothing while the mirror started

**Found by** a model-run test of the operator's tools. The command said that the mirror would keep its database, and the reseed went ahead.

**Cause.** A cancel was ignored while no database ran. That was meant for the moment of the switch, which read the order again after it had stopped the old one. It also held during a start.

**Fix.** The switch and the patch note the order as they commit themselves, and a cancel always ends it.

**Cost.** None. **Test.** `test_cancelled_reseed.py`.
