# A patch ended the repeats of a whole copy

**Found by** a model-run test of base copies. The first copy went out in the dark, a patch followed, and the empty mirror had no database after 12 minutes.

**Cause.** A whole copy is not repeated while the last copy can be repaired. After a patch, the last copy was the patch.

**Fix.** A patch does not count, so the whole copy is repeated at the usual growing ages. The beacon names one copy, so keeping both in repair would have changed the wire.

**Cost.** A patch can be followed by a whole copy that was overdue by that schedule.

**Tests.** `CopyScheduleTest.APatchInTheSpoolDoesNotStandInForAWholeCopy`, and `test_a_patch_does_not_end_the_repeats_of_a_whole_copy` with `--full`.
