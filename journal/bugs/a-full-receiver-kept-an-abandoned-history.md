# A full receiver kept an abandoned history, and evicted the new copy

**Found by** a model-run test that recorded clients' requests under faults. Each case needs a full receiver, and a plant that goes back to before its oldest WAL.

| After | It showed as | Cause |
|---|---|---|
| A restore of the plant together with its sender | `reseed` waited for a copy for ever | That sender knows of no fork. The space up to the old WAL passed for a hole, so all old WAL counted as needed and outranked the copy |
| A restore, when the sender's clock had once been ahead | The same, for every further copy | The old run seemed later than the fork. What was evicted of it passed for the new copy's first WAL |
| Any restore or new cluster, and later a restart of the sender in a cut | `halted` at a gap that repair then closed | Mirrors were told the highest position that was evicted of any history |

The same positions stopped peers from filling holes in any run but the newest.

**Cause.** Five places each had their own test of whether a run is abandoned, or none. All but the test of the cluster's id went by the sender's clock and ledger.

**Fix.** `PlantHistory` is the one judge. It also knows a run to be abandoned if the plant's WAL later ends before that run's. "Later" is by the clock, by a restart of the primary, or by the sender's word that it left the run.
That finding stays when the plant passes the old position. It ends if the run speaks again, or if a sender that holds the run's end goes on with no fork, since a clone can cause it.
Abandoned WAL goes before a copy of the present history.

**Not chosen.** To abandon all earlier runs along with the one that overshot would let a clone's word cost all of them. A run that ends below the plant's position cannot strand a new copy.

**Cost.** None in format. The finding is not stored. A receiver that restarts finds it again while the plant is behind the old WAL, unless the old run is dated ahead of the clock and the sender does not name it.

**Tests.** `tests/e2e/histories/test_full_receiver_after_a_restore.py`, `PlantHistoryTest`, and `RetentionTest.WhatWasEvictedOfAnAbandonedHistorySaysNothingOfThePresentOne`.
