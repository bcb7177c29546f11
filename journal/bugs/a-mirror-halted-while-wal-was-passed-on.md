# A mirror says `halted` while its WAL is being passed on (open)

**Found by** a model-run test of peers. For under a second the mirror names a gap and advises an export or a reseed, and then goes on.

**Cause.** A full receiver fetches evicted WAL from a peer only once a mirror waits for it. In between, its catalog looks as it does at a real gap.

**The attempt.** The catalog would say how far a peer holds the evicted WAL that the asking mirror reads next, and that mirror would halt only once it had not moved for 10 s.
The mirror's part was never run, for lack of time, so all of it is left out. To drop the window's first second would only shorten the pause in which the mirror halts.

**Test.** `test_a_mirror_does_not_halt_while_that_wal_is_passed_on`, marked `open_bug`.
