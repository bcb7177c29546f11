# A sender with no primary vouched for nothing

**Found by** a model-run test of the link.

**It showed** when the sender restarted while the fibre was cut, and the primary then stopped. Repair brought the last commits to the receiver, and no mirror took them.

**Cause.** Beacons named the spool's runs only beside a streaming primary, and receivers ignored all others.

**Fix.** Every beacon names a run that was shipped, and the last life of the primary, which the ledger now keeps. A sender with no primary vouches once it has been heard alone
for ten beacons. It never does if its life is barred, or if another run has streamed beside it. It does not vouch for a run that it has yet to begin, or a clone that sat idle
would be trusted from its first frame. Beacons grow by 8 bytes at their end, which 0.3.0 passes over.

Two such senders that last streamed in different lives vouch for nothing while both are heard. Either may be a clone.

**Tests.** `TwoPlantsTest.ASenderWithNoPrimary*` and `ACloneWithNoPrimary*`, `ScenarioTest.TheLastCommitsArrive*`, `test_repaired_wal_is_shown_while_the_primary_is_down`.
