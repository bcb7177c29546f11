# `check` passed a read-only disk, and a mirror did not name a hung one

**Found by** a model-run test of the operator's tools. After ext4 had turned read-only on an error, `check` printed `ok data_dir`. A mirror on a frozen disk said only `catching_up`.

**Cause.** `access(W_OK)` still succeeds there on some kernels. Only senders and receivers timed their upkeep.

**Fix.** `check` opens a nameless file for writing. A mirror times the upkeep of the database in service, and names its disk after 5 s.

**Cost.** On a file system with no `O_TMPFILE`, `check` still has only `access`. A mirror with no database yet does not watch its disk.

**Test.** `test_check_fails_a_disk_that_has_turned_read_only` and `test_the_status_of_a_mirror_names_a_hung_disk`.
