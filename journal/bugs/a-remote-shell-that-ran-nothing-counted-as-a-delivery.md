# A remote shell that ran nothing counted as a delivery

**Found by** a model-run test of what the code assumes of other programs.

**It showed** as exit 0 of `site apply`, where root's key had a forced command that only printed a notice. A removed person went on reading there.

**Cause.** Only the exit status of `ssh` was looked at.

**Fix.** The output must hold the line with which `site accept` ends, and which names the machine. 0.5.0 prints the same line, so a site can be
upgraded in any order. A digest would add nothing, since a delivery that is cut short does not parse. It costs nothing.

**Test.** `test_a_remote_shell_that_runs_nothing_has_not_delivered`.
