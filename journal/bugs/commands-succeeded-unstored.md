# Commands succeeded though they were not stored

**Found by** a model-run test of the operator's tools. On a full disk `reseed --cancel` exited 0, and the next start replaced the database. `reseed` and `resend --copy` were forgotten likewise, and `accept-clock` exited 0 on a read-only disk. `resend --from` exited 0 on a spare, which sends nothing.

**Cause.** A node could not answer a command. Removing its file meant success, and a failed save was only a trouble in the status.

**Fix.** `Node::Act` returns an outcome, and a failure goes back as the file's new name, which needs no block. A command that must last is saved first, with 3 s of retries. A receiver confirms a decision only once it is saved, and so does a mirror for `reseed --all`. A spare refuses a range.

**Cost.** These commands exit 1 on a full disk. The node still obeys them, and stores them if room comes before a restart: to take back a cancel would be the greater harm.

**Test.** `test_commands_without_effect.py`, and `DataDirTest.ACommandThatFailsTellsItsGiverWhyAndLeavesNothingBehind`.
