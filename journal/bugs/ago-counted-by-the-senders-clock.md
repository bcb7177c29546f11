# "Ago" counted by the sender's clock

**Found by** a model-run trial of the fixes.

**It showed** with a sender whose clock was 16 s ahead of its primary's. A restore included a `DELETE` from 8 s after the moment.

**Cause.** [The first fix](ago-counted-by-the-wrong-clock.md) took the sender's clock for the plant's, and its test set both alike. Commits bear the primary's time.

**Fix.** The command goes by the primary's time, which beacons carry.

**Cost.** "Ago" is refused while the receivers have no beacon with that time, as when the primary is down. The time itself can still be given.

**Tests.** `tests/e2e/past/test_ago_by_the_primarys_clock.py`.
