# Key commands left files of no use

**Found by** a model-run test of the operator's commands.

**How it showed.** `site add` on a hub's machine failed, but had replaced the hub's key. For a retired name it succeeded, ran nothing and deleted the enrolment. `keys reissue` made a file that only root could read.

**Cause.** Enrolling looked only for a mirror's file, and came before every check. A new file belonged to whoever wrote it.

**Fix.** Enrolling refuses any of the historian's files without the receivers'. `site add` refuses a retired name, tries the site before it adds a later key, and removes a first key if no machine takes the file. Root gives a new key file to its directory's owner.

**Cost.** One more trial in a rotation.

**Test.** `test_an_add_on_the_hubs_machine_leaves_the_hubs_key` in `tests/e2e/sites/test_changes_that_are_undone.py`. Those of a refused add, a retired name and a reissued file are in `tests/e2e/sites/test_commands_that_accept_too_much.py`.
