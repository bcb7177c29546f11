# A start knew only the plant's newest superuser

**Found by** model reading of the journal (K55).

**It showed** if the plant took `LOGIN` from its oldest superuser and named a new one, and a mirror started before replay had reached that role. It stayed closed, and after 10 s said `halted`.

**Cause.** Only the process remembered the superuser that had last logged in. The check of time zones also used the plant's newest, and not the one that worked.

**Fix.** That name is kept in `pgdiode/superuser` in the data directory, and the check of time zones logs in as the other checks do. The first fix had only the note, and its test still failed.

A first guess was that a mirror at a gap could stay closed for good. It cannot, since it takes no inventory from beyond the gap.

**Left.** A database that has never been opened has no note. It says `halted` if it needs over 10 s of replay to reach that role, and then opens.

**Cost.** One small file, which may be lost.

**Test.** `StandbyTest.OpensAgainBeforeReplayHasReachedTheSuperuserThatThePlantNames`.
