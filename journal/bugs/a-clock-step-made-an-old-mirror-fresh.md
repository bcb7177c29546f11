# A step of the plant's clock made an old mirror pass for fresh

**Found by** a model-run check of clients' records. The plant's clock was set back 20 s, and for 4 s the ordinary port admitted a mirror that was 19 s behind.

**Cause.** Two mirrors counted as equally fresh if their last commits bore the same time.

**Fix.** Their lags, which each measures by its own clock, must be within 4 s too.

**Cost.** None. **Tests.** `FreshestTest.AClockThatRepeatsAnOldMirrorsTimeDoesNotMakeItFresh` and `test_balancer_after_a_clock_step.py`.
