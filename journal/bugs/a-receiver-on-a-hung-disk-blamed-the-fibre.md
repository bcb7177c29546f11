# A receiver on a hung disk blamed the fibre

**Found by** a model-run test that stalled one receiver's disk. It said that nothing was heard from the plant, and had no trouble.

**Cause.** Beacons wait behind the frames that it cannot store, and a call that never returns gives no error.

**Fix.** It shares [the sender's watch](a-sender-on-a-hung-disk-said-live.md). A round of upkeep that has lasted 5 s is its `trouble`, and the reason for any silence.

**Test.** `test_a_receiver_whose_disk_hangs_does_not_blame_the_plant`.
