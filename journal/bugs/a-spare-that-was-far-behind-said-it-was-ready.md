# A spare that was far behind said that it was ready

**Found by** a model-run test of the link.

**It showed** in a rolling restart: after the spare had missed 100 MB, a takeover delayed a commit by 26 s.

**Cause.** A spare's muted frames went through the pacer at the link's rate, and `ready` did not look at how far it had got.

**Fix.** Frames of WAL that the other has sent pass the queue at once. A sender is unfit while it takes over 2 s to reach what the other had sent, or 4 s if it works.
That is in time and not in bytes, since a switch of segments is 16 MB of nothing.

A spare that must take over while behind still sends the rest again. To skip it would save time, but that sender could then never repair it.

**Tests.** `test_a_spare_that_says_it_is_ready_takes_over_at_once`, and `duty_test.cc`.
