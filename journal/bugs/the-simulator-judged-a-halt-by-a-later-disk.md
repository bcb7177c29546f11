# The simulator judged a halt by a later disk

**Found by** simulator seed 310019013.

**How it showed.** The checker called a halt at a gap needless.

**Cause.** The mirror's files needed one run, which had rotted on the mirror, the receiver and the sender. The sender's beacons said so, and the mirror halted. Those beacons
took 1.4 s, and meanwhile the sender came back with an old disk that had the run. The checker looked at that disk, of which no packet had told yet.

**Fix.** Only in the checker. It asks what the sender's spool held at the last beacon of the run that the mirror hears. Once the new run is heard, that halt is needless as before.

Seed 541010613 is alike. Rot had left the sender only another history's WAL at the mirror's position. The checker looked for that only if the rot was found since the sender's last start, and now always does.

**Test.** Both seeds in `pinned_test.cc`. The second no longer rots the right file, so `LostRunTest.TheCheckerKnowsOfRotFromBeforeTheSendersStart` forces that.
