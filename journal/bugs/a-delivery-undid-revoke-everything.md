# A delivery undid `revoke --everything`

**Found by** a model-run test of the operator's commands.

**How it showed.** A machine that had missed it overwrote the others' key files, whose nodes then could not start.

**Cause.** A delivery compared a key's state, and not the position of its revocation.

**Fix.** Nodes and deliveries share `KeyState::Undoes`. The key commands make the same check before they replace a mirror's, hub's or auditor's file. `--again` can move a position either way, so each machine also remembers the positions that it has left.

**Cost.** A key command fails beside a file of that historian with keys that it lacks.

**Test.** `test_a_machine_that_missed_the_revocation_of_everything_does_not_undo_it` in `tests/e2e/sites/test_changes_that_are_undone.py`, and `delivery_test.cc`.
