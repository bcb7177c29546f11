# A reload was accepted, and then ended the node

**Found by** model-run tests of the link and of the operator's tools.

**It showed** as a sender or receiver that exited after "has taken up its configuration": with a port in use, after its only file was renamed, or when a
mistake was saved a moment later. A change to a shared `[link]` stopped a historian for up to 16 s. `site apply` stopped a hub for good with a wrong locale,
and took a file with which no mirror could start.

**Cause.** A reload only parsed. Each node then read its file again and restarted by itself, beside others that still held its port or its fibre. Nothing went back.
The site's trial had a loader of its own, which left out the vault.

**Fix.** The main thread loads each file once, stops all that it replaces, and starts those very values. If one fails, it starts the old ones, with the keys that
they last had. It answers afterwards. A site's service goes back to its last good file in the same way.
A mirror restarts in its turn, as a new process, so it cannot go back. Its one loader lists its ports, directories and programs, and a trial and a reload both look for them.

**Cost.** A reload waits for the starts. One that fails late restarts the changed historians twice. A node's status port closes for a moment as it restarts.

**Tests.** `tests/e2e/operating/test_reload_that_cannot_start.py`, `tests/e2e/sites/test_apply_is_confirmed.py`, and under systemd
`test_a_change_that_cannot_start_fails_its_command_and_ends_no_service`.
