# The remains of a round pushed out a base copy

**Found by** one failure of `test_an_old_disk_takes_no_mirror_past_the_gap_at_which_it_had_halted` in a full run, before any release had the rounds.

**How it showed.** A mirror waited for two minutes for a whole base copy, though the sender had just sent one and owed none.

**Cause.** A round that is cut short leaves WAL on the receiver below what it has evicted of the live run. `LogNeeds::Positions` took the stretch between the two for a hole, since the sender still held it.
All WAL from a hole on counts as needed, and no copy may displace needed WAL. So the next eviction took the new copy.

The logs of the failed run were lost, and the test passed 72 times afterwards, so this cause is inferred. A build that logged each eviction showed the false hole in 4 of 24 runs that stopped the sender during a round, each time just before the copy came.

**Wrong guesses.** The rank of a backfill that a mirror awaits, and the sender's eviction of the copy. Neither showed in any of those runs.

**Fix.** A backfill's WAL below the floors borders no hole. A mirror that waits for it still makes it needed, by its own position.

**Test.** `RetentionTest.WhatWasEvictedAboveTheRemainsOfABackfillIsNoHoleAndCrowdsNoCopyOut`.
