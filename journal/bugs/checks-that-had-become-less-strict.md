# Checks that had become less strict

**Found by** a model's second reading of the tests that were changed since 0.3.0.

| What was no longer checked | Now |
|---|---|
| A move to a clone's run, if the mirror said that any of it was proven | Excused only up to the end of that proof, and while `Truth` finds the tip in the plant's history |
| A halt where the mirror said that its proof ended | Excused only where another run's WAL has reached a receiver. Whether the run was taken on proof is still the mirror's word |
| Any beacon that was made before the clone began | Passed over only if its run has stopped. A batch counts those seeds |
| How far a run's first frame skips | At most to the segment after the slot's |
| The standby's loss of unsynced notes at a power cut | Simulated again, beside the check of all that it was given |
| Seed 7143163 with its courier; runs with no anchor in `verify` | Run both ways |
| A patch beside a wrong page; a sender frozen in a login | Open bugs with a verdict |
| A deaf client in a dropped database; readers shut out by a new database's rights; the state in a new session | Asserted |

**Pinned seeds wear out.** With their fixes undone, 25000177, 25000178 and 24016257 all passed, though they met the listed faults.
`DutyTest.ASenderThatCanWriteNothingGivesWayThoughEachRunBeginsWell` now fails without the fix of the first two.
All three have since given way to scripts in `scenarios_test.cc`, each seen to fail with its fix undone: one of that name, and `EvictedWalComesAgainForAMirrorThoughOlderWalThatIsNeededIsHeld`.
The first bites only if reading WAL takes time. With none, 200 seeds with twins passed without the fix.

**Not changed.** `frozen.conf` is gone, and the mirror writes every file of settings that is left. `wait_for_right_answer` is stricter than the verdict that it replaced, which allowed a wrong answer for 12 s.
