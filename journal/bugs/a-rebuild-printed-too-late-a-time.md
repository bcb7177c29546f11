# A rebuild printed too late a time

**Found by** a model-run test of restores.

**How it showed.** The plant was lost while its sender had a backlog. The printed time was later than 95 commits that the rebuilt plant lacked.

**Cause.** It was the time at which the last frame was cut.

**Fix.** The export and the restore print the time of the last commit in the WAL.

**Cost.** One more scan of the records' headers in both commands.

**Test.** `test_the_printed_time_is_before_every_commit_that_is_lost` in `tests/e2e/past/test_what_a_rebuild_lacks.py`.
