# An accepted offset followed a jump

**Found by** a model-run test of the plant's side.

**It showed** after the sender's clock stepped 0.112 s forward. Within a minute the accepted offset began to follow, and a step of 5 s would have been followed after 14 hours.

**Cause.** After a jump forward, beacons did not count as heard. That silence allowed for ever more drift, until it covered the jump.

**Fix.** They count as heard at the time that the plant's clock would have shown without the jump. It costs nothing.

A rerun of its script on a busy machine showed a second way: a beacon that was late by the jump's excess passed for drift, and each moved the offset by 1 ms.
A jump ahead is now judged by the beacon's time without its measured delay.

**Tests.** `AgeTest.AJumpIsNeverFollowed`, `AgeTest.ABeaconThatIsLateByAsMuchHidesNoJump`, `test_an_accepted_clock_offset_never_follows_a_jump`.
