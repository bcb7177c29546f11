# A gap was called an earlier fork

**Found by** 6 of 20,000 simulator seeds from 540,000,001. No release had it.

**How it showed.** A mirror at a gap said that the log had forked. So its hint named no export, and it took no patch.

**Cause.** In five seeds the plant was restored to another history and then back. The mirror went on with its WAL, but met a gap before it was live again, and only being on
the plant's run ended its note of the fork. In the sixth, a new database had no WAL yet, so a fork from before its copy seemed later than its WAL.
In seed 541006638, a sender with an old disk found such a fork again, and dated it then.

**Fix.** The note has the plant's time, and ends once the mirror has taken WAL that was cut later. A database with no WAL draws nothing from a fork's time, and none does if the run that was left is older than its own.

**Cost.** Eight more bytes in `notes`. If abandoned WAL bears a time from the future and is repaired late, a fork can be called a gap. Neither is passed without an order.

**Test.** Seeds 540000797, 540006980, 540013813 and 541006638 in `pinned_test.cc`.
