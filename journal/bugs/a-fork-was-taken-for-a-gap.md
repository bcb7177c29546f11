# A fork was taken for a gap, and passed with no order

**Found by** a model-run test of failovers. With `at_a_gap = "reseed"`, a mirror replaced the only copy of a row that the plant had lost. It did so after a lossy failover with an empty sender, after a restore whose WAL was recycled, when a later gap and a restart followed a known fork, and when it had never got the sender's last run before the fork.

**Cause.** Whatever was not proven to be a fork was a gap. The sender forgot its last fork at the next gap, and the mirror at its next start.

**Fix.** The mirror stores when the primary started that last had its WAL. The setting passes a gap only while that same primary runs, and its order is withdrawn if another appears before the switch. The mirror also stores a fork, until the plant is proven to be on its history again. The sender keeps its last fork across gaps, and a mirror heeds one that was found after its last frame and lies before its tip.

**Wrong guesses.** A timeline's history proves no descent, since a restore can keep the timeline. Nor does a slot, which a disk snapshot restores.

**Cost.** A restart of the plant inside a gap can need `pgdiode reseed`. The mirror's notes grow by up to 19 bytes at their end, which earlier releases ignore.

**Left.** If no node saw the fork, the cause is still `gap`, and the hint says what to do first.

**Test.** `test_fork_inside_a_gap.py`.
