# Kills outran restartpoints

**Found by** model-run power cuts, and then by a mirror that was killed every 6 s. Each start replayed from the same place, took longer than the last, and in the end never opened.

**Cause.** A restartpoint begins 30 s or more after a start, and is spread over as long again.

**Fix.** A start's first restartpoint is asked for at once, and so is not spread, as soon as replay has passed a checkpoint that saves 128 MB of WAL or more. That is one burst of writes for each start.

**Left.** It takes a session, so a life must last until the standby is consistent. No restartpoint can come between two of the plant's checkpoints.

**Tests.** `FileCopiesTest`, `test_a_mirror_that_is_killed_again_and_again_still_opens`.
