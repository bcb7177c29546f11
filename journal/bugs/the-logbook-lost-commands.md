# The logbook lost an import or an accepted offset

**Found by** a model-run test of the operator's tools: 0 to 3 of 5 imports were noted if a clean restart followed.

**Cause.** The receiver noted them at its next tick, after it had answered.

**Fix.** It notes and syncs them before it answers.

**Cost.** One sync and one line for each 4 MB of an import. **Test.** `test_the_logbook_has_a_command_that_a_clean_restart_follows`.
