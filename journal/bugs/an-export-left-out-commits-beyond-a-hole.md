# An export left out commits beyond a hole

**Found by** a model-run test of restores.

**How it showed.** After a cut of 5 s, `export --for-plant` exited 0 with a warning, and without 20 commits that the receiver held.

**Cause.** Holes in the last 10 s of frames were excused, so that a plant which died under load needed no `--partial`.

**Fix.** That exception is deleted.

**Cost.** A plant that dies with frames in flight may need `--partial` again.

**Test.** `test_commits_beyond_a_hole_are_left_out_only_on_the_operators_word` in `tests/e2e/past/test_what_a_rebuild_lacks.py`.
