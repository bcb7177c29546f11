# Old hints survived a patch

**Found by** a second reading of the patch code, and shown by a model-run test of base copies. The plant was restored to before a commit, a gap hid the fork, and the patched mirror showed 97,000 rows for 0.

**Cause.** Hints were dropped only from pages whose LSN was after the base. But a hint moves no LSN on a standby, and a page can reach the disk with a hint of a commit that `pg_xact` has only in memory.
The check of outcomes reads the file, so it saw nothing.

**Fix.** One rule in place of the LSN: a page keeps its hints only if our own `pg_xact` on disk shows each of those ends. That is the file which is compared with the plant's.

Dropping every hint would be simpler, but would write most of the database again. Resumed copies were suspected too, and are sound: the sender counts a piece only once the log has passed its hints.

**Cost.** The check reads `pg_xact` into memory, and looks at each row's header.

**Tests.** `PatchTest.AHintOnAnOldPageStaysOnlyIfOurOwnOutcomesBearItOut`, and the test of old hints in `tests/e2e/bugs`.
