# A step back was followed late

**Found by** the test of random moments, which failed in some runs on a busy machine.

**It showed** as a refusal to restore a time that had "occurred twice", though it lay seconds beyond those that the plant's clock had repeated.

**Cause.** The sender reads the primary's clock from the stream's messages. One that has waited shows too early a time, so the sender kept its best reading for 10 s.
After a step back, its beacons therefore gave the old clock for that long. The vault took their correction for a second step.

**Fix.** A message whose time is earlier than that of the one before it proves a step, and counts at once.

After one step on a quiet plant, `pgdiode past` listed three spans in four runs of four. It now lists two.

**Tests.** `src/primary/stream/server_clock_test.cc`.
