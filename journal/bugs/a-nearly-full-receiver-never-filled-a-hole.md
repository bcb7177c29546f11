# A nearly full receiver never filled a hole

**Found by** simulator seed 22010704, and a model-run test of histories.

**It showed** as a mirror that stayed `repairing` for ever, though the sender held the WAL.

**Cause.** There were two. In the seed, the hole's scratch pushed out the oldest unread WAL, which was what the mirror needed
next. In the test, one segment was larger than the half of the quota that scratch may take.

**Fix.** Unread WAL now gives way from its newest end. Of visits that do not fit together, the furthest is kept. A segment that
overflows scratch three times is given up, so the mirror halts and the receiver's `trouble` names the quota. Healing that would
need more than the quota.

**Tests.** `RetentionTest.NeededWalThatGivesWayToAPassingShortageIsNeverSaidToBeEvicted`,
`ReceiverTest.AHoleThatTheQuotaHasNoRoomToRepairIsGivenUp`, `ReceiverTest.OfTwoVisitsThatDoNotFitTogetherOneIsFinished`,
`tests/e2e/shipping/test_repair_turns.py`.
The seed passes, but other changes had already moved it off this path, so it is not pinned.
