# An owner's harmless loss shut readers out

**Found by** a model-run trial of [an earlier fix](rows-hidden-without-a-revoke.md). No release had it.

**How it showed.** Behind an audit, a view's readers were refused when its owner lost a grant or came under row security, and could still read everything. So were a function's callers when its owner lost a table `log`, and its body said `pg_catalog`.

**Cause.** Only the table's own grants and policies were compared. Names matched within words.

**Fix.** The standby is told what the owner keeps. It discounts the loss if that is every column, and every row or `BYPASSRLS`. `pg_read_all_data` counts as a grant. Names match as whole words.

**Cost.** None. The loss of any column still counts, even if the view does not use it.

**What failed.** A view that is swapped for another by renaming is still missed, and no fix was built. The mirror would have to compare one view with two, and the sender reports no drops.

**Test.** The cases `owner_*` and `swapped_for_an_older_view` in `test_reliance_misjudged.py`. The last is expected to fail.
