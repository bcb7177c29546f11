# A step of the primary's clock during the sender's reboot is taken for a delay

**Open.** **Found by** a model-run test of the fixes for clocks. The primary's clock was 5 s ahead, and was put right while the sender's
machine rebooted. Mirrors with current data were then `stale`, with a lag of 5.5 s. That wears off at 0.36 s an hour, or at once with
`pgdiode accept-clock`.

**Cause.** Across the sender's boots, `Landmark::Lateness` trusts that the primary's clock is not set within one life of the server.

**Not tried.** Sending something of the primary's that a step cannot move, or having the sender report the step.

**Test.** `test_a_primarys_clock_that_is_put_right_while_the_sender_reboots_is_no_delay`, which is expected to fail.
