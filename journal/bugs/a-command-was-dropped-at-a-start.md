# A command was dropped at a start, with success

**Found by** a model-run test of the operator's tools. `resend --copy` and `reseed` exited 0 while the node was starting, and nothing happened.

**Cause.** A start deleted waiting commands, and the command took that for its answer.

**Fix.** Whoever gives a command holds a lock on its file, and a start deletes only those that nobody holds. `open` is also kept until the database has been launched, as the report suspected.

**Cost.** None. **Tests.** `DataDirTest.ACommandThatIsStillAwaitedOutlivesAStart` and `test_a_command_that_reports_success_across_a_restart_takes_effect`.
