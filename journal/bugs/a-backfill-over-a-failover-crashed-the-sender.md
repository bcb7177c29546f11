# A backfill over a failover crashed the sender

**Found by** a model-run trial of the link.

**It showed** as an abort with `std::out_of_range`, after a reconnection.

**Cause.** The backfill used the live connection's history files, which began at the sender's own slot.

**Fix.** Each run of a backfill reads the history files from its own start.

**Tests.** `SenderTest.ARoundReachesBackOverAFailoverThatTheSendersOwnSlotHasPassed`.
