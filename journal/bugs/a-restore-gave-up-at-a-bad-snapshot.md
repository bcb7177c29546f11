# A restore gave up at a bad snapshot

**Found by** a model-run trial that recorded requests under faults.

**How it showed.** Replay over a snapshot from just after a switchover ended in a panic, so its moments could not be restored, and history stopped at them.

**Cause.** Such snapshots of 0.6.0 can hold a page with an old LSN. A restore tried only the last snapshot.

**Fix.** A restore, a hub's server and history's packing try up to three earlier snapshots if replay fails. A drill does not, so that it reports the bad one. Expiry does not know of the failure, so it may take the earlier snapshot when the bad one is the oldest that the window needs.

**Test.** `test_a_restore_that_fails_in_replay_tries_the_snapshot_before`.
