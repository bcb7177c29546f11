# Going back let a removed person in

**Found by** a model-run trial of an earlier fix.

**How it showed.** One `site apply` removed a person and gave a receiver a port that was taken. The machine went back to the file that admitted him.

**Cause.** It went back to the whole of its last good file.

**Fix.** The service stores each file before it runs it. What it falls back on, also at a start, is the last good file with that one's people, groups and mappings.

**Cost.** People whom the failed change adds are let in too. A mirror's own settings still go back, [but for its `reader_group`](going-back-left-the-hub-dead.md).

**Test.** `test_a_machine_that_goes_back_keeps_a_removal` in `tests/e2e/sites/test_apply_is_confirmed.py`.
