# A step of the plant's clock made an old mirror pass for fresh

**Found by** a model-run check of clients' records. The plant's clock was set back 20 s, and for 4 s the ordinary port admitted a mirror that was 19 s behind.

**Cause.** Two mirrors counted as equally fresh if their last commits bore the same time.

**Tried and undone.** Requiring their lags to be close too. The test still failed, probably because the fresh mirror takes the step for a delay of 20 s, so that the lags match as well.

**Fix.** A mirror that has seen commit times go back leaves the time out of its mark until they have passed their old height. Only position counts meanwhile. The mark's format is unchanged.

A model-run test of that fix restarted the plant with its clock an hour back. Between two runs the lag decides, and the step counted as lag, so the port led only to the old mirror.
Meanwhile the lag is now the time since the mirror last replayed a commit.

**Cost.** For that long, while no mirror is live, one that is a moment behind can be passed over. A mirror forgets the step if it restarts within it.

**Tests.** `test_balancer_after_a_clock_step.py`, `test_balancer_after_a_reboot.py` and `FreshestTest.ATimeThatThePlantsClockGivesTwiceMakesNoMirrorFresh`.
