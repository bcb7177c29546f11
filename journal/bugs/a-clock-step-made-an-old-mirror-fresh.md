# A step of the plant's clock makes an old mirror pass for fresh

**Open.** **Found by** a model-run check of clients' records. The plant's clock was set back 20 s, and for 4 s the ordinary port admitted a mirror that was 19 s behind.

**Cause.** Two mirrors count as equally fresh if their last commits bear the same time.

**Tried and undone.** Requiring their lags to be close too. The test still failed, probably because the fresh mirror takes the step for a delay of 20 s, so that the lags match as well.

**Not tried.** Putting the beacon's `clock_origin` in the mark, and comparing times only within one origin.

**Test.** `test_balancer_after_a_clock_step.py`, which is expected to fail.
