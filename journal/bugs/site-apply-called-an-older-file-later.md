# `site apply` called an older file later

**Found by** a model-run trial of the fixes.

**How it showed.** After an upgrade, a machine that had missed a change refused it, and all refused a machine outside the site. One that was away refused a forced change. `--force` called the file in force an unapplied edit.

**Cause.** A history of one file does not show where that file belongs. A machine also judged again what the sender had been forced to take.

**Fix.** A machine with such a history refuses only a sender whose last good file is older than its own. One that is merely behind takes what the sender has checked.

**Cost.** One more optional field in a delivery. The first apply after an upgrade relies on the machines' clocks and files' times.

**What failed.** To take any file after an upgrade was ruled out on paper, since the machine that missed a removal could then undo it.

**Test.** `tests/e2e/sites/test_machine_that_missed_a_change.py`.
