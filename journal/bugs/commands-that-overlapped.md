# Commands that overlapped

**Found by** a model-run test of the operator's tools.

**It showed** in two ways. A `reseed` was interrupted while its mirror was paused, and a `reseed --cancel` then exited 0, but the database was replaced.
And the second of two `resend --copy` exited 0 with no sender running.

**Causes.** A node dropped the files of commands that nobody waited for only at its start, and took the rest in the order of their names. Two givers of one command shared a file, and the second took the first's giving up for the node's answer.

**Fix.** A command is taken only while its giver waits, and givers take turns by a lock on `commands/`.

**What that broke.** A model-run test of the fix found that the node dropped root's command if it looked before the file was readable, under a strict umask. It now neither takes nor drops a file that it cannot open.

**Open.** Two givers that both wait for a third get their turns in either order (`test_commands_out_of_turn.py`).

**Cost.** A command waits up to 20 s for its turn, and fails if another still waits then.

**Tests.** `test_commands_that_overlap.py`, `test_command_under_a_strict_umask.py`.
