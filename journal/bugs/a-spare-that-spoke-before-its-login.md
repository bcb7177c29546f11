# A spare spoke before its login

**Found by** CI, under load.

**How it showed.** A spare sender had sent one packet, where it should send none.

**Cause.** A sender that has no primary says so in a beacon after 0.6 s. That time ran from its start, before it could know that it was the spare. This spare's log shows 0.63 s between the two.

**Fix.** A sender that has a partner and has yet to work waits for 3 s, as a spare does that has lost the plant.

**Cost.** If both senders start while the primary is down, mirrors learn the reason 2.4 s later. They are stale meanwhile.

**What failed.** The first guess was a needless takeover, since takeovers had just been made quicker. That would have sent more than one packet.

**Test.** `ASpareIsSilentThroughASlowLoginButNotForEver` in `src/sender/duty_test.cc`.
