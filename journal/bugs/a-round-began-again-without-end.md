# A round began again without end

**Found by** one run of the test of rot in the sender's spool, before any release had the rounds.

**How it showed.** The sender logged "shipping earlier WAL" with the same start every 5 s, and the mirror stayed `repairing` for good.

**Cause.** A round went on from the plant where the spool had lost WAL, which was inside a WAL segment. It begins to read a whole segment earlier, for the digest. `Backfill::Step` took a run that was more than a segment before the round's start for one that an overflowing slot had left behind, and ended it after its first message.

**Fix.** It compares with the start of that WAL segment.

**Test.** `SenderTest.ARoundGoesOnFromThePlantWhereTheSpoolHasLostWalInsideAWalSegment`.
