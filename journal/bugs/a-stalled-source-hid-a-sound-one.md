# A stalled source hid a sound one

**Found by** a model-run test of base copies, in two ways. A mirror whose replay could never become consistent waited for ever to take a patch, though a whole copy was there.
An empty mirror that had begun on a failing copy never asked its sibling again.

**Cause.** Both waits had no end, and a source that had failed once was not tried again while any other was left.

**Fix.** What has stood still for 10 s gives way to the other sources. A patch is taken after all if replay moves again, and a copy keeps its pieces.

**Cost.** An audit that holds replay at a gap for over 10 s can get the mirror a whole copy where a patch would have done.

**Tests.** `test_a_patch_that_cannot_be_applied_does_not_block_a_reseed` and `test_a_mirror_that_began_on_a_failing_copy_builds_from_its_sibling`.
