# One reader held up all changes of a hub

**Found by** a model-run test of the hub.

**How it showed.** A long query read an SQL file's local table. The plant changed a column's type under a file's view, and then made a table. The hub showed neither change for 5 minutes.

**Cause.** A lost view makes all the files run again, which needs the lock of each of their objects. When that failed, the one transaction of all changes was rolled back.

**Fix.** The supervisor then makes the changes again without `CASCADE`. A table that would take other objects with it counts as busy, and the rest is committed.

**Cost.** While the reader stays, each try compares the tables twice.

**What failed.** This is a fix in part. The table under the view still waits for a reader of any of the files' objects. To end that, the hub would have to make only the lost views again. That was not tried.

**Test.** `test_a_change_that_waits_for_the_files_holds_up_no_other` in `tests/e2e/hub/test_readers_beside_a_change.py`.
