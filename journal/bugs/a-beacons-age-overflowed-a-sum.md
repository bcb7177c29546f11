# A beacon's age overflowed a sum

**Found by** the fuzzer `channel_catalog`, under UBSan.

**It showed** as a signed overflow in `ClockOffset::Follow`, for a catalog whose beacon was over a century old. Only a holder of the channel key can send one.

**Cause.** [The guard against a jump of the clock](an-accepted-offset-followed-a-jump.md) subtracts the jump from the plant's time, and then another time from that.

**Fix.** That time is never before 1970.

**Cost.** None. **Test.** The fuzzer, on its own finding, and `ClockOffsetTest.AJumpOfOverACenturyIsNotFollowed` under UBSan.
