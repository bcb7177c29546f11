# A backfill passed for a copy's WAL

**Found by** simulator seed 9410538.

**How it showed.** A mirror built from the first copy each minute and halted at its first byte of WAL each time, and no other copy came.

**Cause.** A copy needs its first WAL from the run that it names. A sender in a crash loop had evicted that run, and the receiver held none of it. A backfill brought the same WAL, which such a database may not use.
This seed's sender sends no copy unasked, so it was for the simulator's operator to ask, as it does for any lost copy. But it took the copy for sound, since some run held its first WAL.
With the default schedule of copies and no operator, the same storm leaves the same halt, and the mirror is live within 12 minutes. The repeat of a first copy is due after ten.

**Fix.** The operator does not count a backfill there. The product and the checkers are unchanged.

**Wrong guess.** We first blamed `Sender::CanRepairLastCopy`, which also counts any run's WAL. But this sender had evicted the copy too, and a test passed with and without that change, so it was not kept.

**Still open.** Until the next copy comes, the mirror builds from the lost one each minute, and its hint names an export that cannot help. `pgdiode resend --copy` ends that wait.
By our reading, a sender that still held both the copy and the backfill would put off its repeat until it evicted one. No seed shows that. The cure for all of this is that a copy's facts name its run, which changes a message.

**Test.** The seed no longer loses that WAL, so a scenario forces the loss: `LostRunTest.TheOperatorAsksForACopyThoughABackfillHoldsTheWalOfItsLostRun`.
