# A scout read past its witness

**Found by** simulator seed 541007401.

**How it showed.** A mirror halted at a gap, though its receivers had that WAL and the plant's new run could prove it.

**Cause.** The scout set out before anybody vouched for the new run. So it read past that run's start and beyond a restore, was refused there, and never tried again.

**Fix.** A search that has failed begins anew when one more run is vouched for.

**Cost.** One more search for each such run.

**Test.** The seed in `pinned_test.cc`.
