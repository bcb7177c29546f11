# A clock that was set made two plants

**Found by** simulator seeds 46005883, 90001211 and 46029975.

**How it showed.** Mirrors said `two_plants` until an operator named the only one. The sender's clock had been set between two runs, and the first run's last beacons seemed to come late.

**Cause.** Two runs were put in order only by a clock that had not been set between them.

Seed 46029975 had a second cause. A new run took its gauge of delay from the last timely run, and not from the untimely one since. That gauge saw two settings of
clocks as one sleep of both machines, and so kept an old delay of 2.2 s for good.

**Fix.** Runs of one boot are ordered by the machine's uptime. A new run takes the gauge of the last run of its boot.

**Cost.** A clone with the machine's memory counts the same uptime. So this holds only for beacons that come at most 10 s late, and such a clone can be named up to 10 s later.
Nobody vouches for it meanwhile.

**What failed.** An earlier attempt cured only the order, which left the mirror `stale` on the false delay.

**Not covered.** Runs of two boots still have only their clocks. The false alarm then needs a link that holds packets for longer than a reboot takes.

**Test.** `test_clock_set_at_a_restart.py`, and the last two seeds in `pinned_test.cc`. Seed 46005883 has not taken this path since before 0.5.0.
