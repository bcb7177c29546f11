# `site apply` overwrote an edit

**Found by** a model-run test of the operator's commands.

**How it showed.** A removal was saved while an earlier `site apply` waited for a slow machine. The edit was lost, and the next command succeeded without it.

**Cause.** The command stored the text that it had read at its start.

**Fix.** It fails if the file has changed since, and never replaces a file that has the right text. Another machine's delivery keeps an unapplied edit in `site.toml.unapplied`, and says so.

**Cost.** The command must be run again.

**Test.** `test_an_edit_that_is_saved_during_an_apply_is_kept` in `tests/e2e/sites/test_changes_that_are_undone.py`.
