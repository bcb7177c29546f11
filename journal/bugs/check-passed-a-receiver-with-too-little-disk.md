# `check` passed a receiver that could not hold the sender's quota

**Found by** reading the manual's exceptions. Such a receiver [can use no blends](../a-receiver-borrows-room.md), so a long cut leaves a gap. `check` only warned, and judged each receiver's loan as if it had the disk to itself.

**Fix.** It fails, and adds up the senders' quotas for all receivers on one disk. `site check` reads only the site file, which does not have a sender's quota, so it cannot tell.

**Test.** `verdicts_test.cc`.
