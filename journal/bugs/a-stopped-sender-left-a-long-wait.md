# A sender that was killed or frozen left a long wait on the plant

**Found by** reading [the fix for a slow synchronous standby](a-slow-synchronous-standby-stops-shipping.md). In a test, the wait was still there 15 s after the kill. It could last an hour, and hold up `DROP DATABASE` and a smart shutdown.

**Cause.** Only the sender cancelled a long wait. `SyncRepWaitForLSN` heeds a cancel, but not the loss of its client.

**Fix.** Before a long wait, the sender starts a fuse: a second session that sleeps for 4 s and then cancels that wait. Every 1.5 s it starts a new one, and only then cancels the old.
These are the sessions that already asked whether to go on waiting.

**Cost.** While the standby is over 2 s behind, one more session, and two at each change. With no room for them, waits last 4 s and a standby that is further behind stops shipping.
A sender that stalls for over 2.5 s loses that wait, and begins another. If `pg_sleep` or `pg_cancel_backend` is revoked, the fuse fails and the wait is left as before.

**Guessed wrongly.** The fuse and the sender can cancel at the same moment, and the second request then adds an error to the warning. `SlowStandbyTest` showed that, and the warning now decides.
The first test passed on the old code, because it met the 4 s wait of the choice among hosts.

**Test.** `test_a_sender_leaves_no_long_wait_behind`, killed and frozen.
