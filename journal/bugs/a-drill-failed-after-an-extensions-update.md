# A drill failed after an extension's update

**Found by** a model-run trial of [an earlier fix](a-newer-extension-gave-other-rows.md).

**How it showed.** While the packages of `hstore` differed, a drill failed on a sound vault. So did any query of a table with a GiST index on such a column. A C function with a `SET` clause was not refused.

**Cause.** Every parallel worker passed for a reader's. The planner asks each index's operator class for its options. PostgreSQL skips `needs_fmgr_hook` for a function with `SET` or `SECURITY DEFINER`.

**Fix.** Workers of a superuser's login are exempt, since no reader has one. So is a function that lists an operator class's options. `fmgr_hook` checks the functions that the other hook misses.

**Cost.** Each call of a function with `SET` or `SECURITY DEFINER` reads a list in shared memory.

**What failed.** A function's signature does not show that it lists options. Sort support has the same one, and can change an answer.

**Left.** A hub's hint for this refusal is still to try again.

**Test.** `tests/e2e/settings/test_extension_of_another_version.py`.
