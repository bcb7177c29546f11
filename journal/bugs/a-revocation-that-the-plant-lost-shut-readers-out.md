# A revocation that the plant had lost shut readers out

**Found by** a model-run test of restores. A `REVOKE` crossed beyond a hole, and the plant was then rebuilt without it. The mirror followed the rebuilt plant, but refused the reader, even after a new `GRANT` and a restart.

**Cause.** The mirror kept what it had read ahead until replay passed its position. That position was of a history that the plant had left, and newer reports with lower positions lost against it.

**Fix.** If a later beacon says that the plant's WAL ends before what was read, the mirror forgets all that lies beyond both that end and its own WAL. It then reads the new history, and no longer reads the earlier runs beyond that end.

**Wrong guess.** Timelines would not do, since a restore from a disk snapshot keeps the timeline.

**Cost.** None in speed or format. While a receiver holds the abandoned WAL, a mirror that starts before it hears the plant refuses that reader until it has heard it for a few seconds.

**Left.** If the plant's new WAL has passed the old position before the mirror hears of it, the revocation lasts until replay gets there.

**Test.** `test_revocation_that_the_plant_lost.py`.
