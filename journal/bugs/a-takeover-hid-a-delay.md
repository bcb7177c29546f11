# A takeover hid a delay

**Found by** simulator seed 26006488 with `--twins`, and then by a model-run test on real processes.

**It showed** when the link held packets up by 6 s, and a spare whose clock was 6 s ahead took over. Mirrors said `live` on data that was 6 s old.

**Cause.** The delay is measured against the quickest beacon of one machine's clock. For another machine it began afresh.

**Fix.** Beacons carry the primary's time, which both senders read. A new machine's first beacon is compared with the other's last by that clock. Across a restart of the primary, which may be
another machine too, that only shows how much of a known delay still stands. Beacons grow by 8 bytes at their end. A sender of 0.3.0 does not send them, so the fix needs the plant's side upgraded.

To assume that the delay still stands was rejected. A sender's own queue goes with it, and every mirror would then be stale for hours.
The first draft kept only the delay of the last beacon that had a primary, and the seed still failed: its delay begins while the primary is down.

**Tests.** `AgeTest.ASpareWhoseClockIsAheadHidesNoDelay` and the two after it, `test_a_takeover_does_not_hide_the_links_delay`, and the seed is pinned.
