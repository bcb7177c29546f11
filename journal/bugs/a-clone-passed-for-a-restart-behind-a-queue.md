# A clone passed for a restart behind a queue

**Found by** simulator seed 541009806, which fails on 0.5.0 too.

**How it showed.** A mirror took the WAL of a clone with the primary's memory, while the original was sending.

**Cause.** The link held packets for 4.5 s, and copies of the original's beacons overtook that queue. The ones in it then counted as replays, so the original seemed silent when
the clone's first beacon came. A run in a known life that begins in silence is followed at once.

**Fix.** It is not if another run has been heard to speak 0.5 s after it began, with the known delay of each taken off.

**Cost.** If a gauge overstates a new run's delay by that much, mirrors follow it after 2 s.

**Test.** The seed in `pinned_test.cc`.
