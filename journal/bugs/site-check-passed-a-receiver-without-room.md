# `site check` passed a receiver that had no room for its sender's quota

**Found by** a model's reading of the manual's limits.

**How it showed.** Such a receiver only warned in its status, and a long cut then left a gap. `check` had been made to fail, but a site is checked with `site check`.

**Cause.** `site check` read only the file, which does not say what the senders' quotas are.

**Fix.** It asks the receivers that run on its machine what they have heard, and judges their disks as `check` does.

**Test.** `test_site_check_fails_for_a_receiver_that_cannot_hold_the_senders_quota`.
