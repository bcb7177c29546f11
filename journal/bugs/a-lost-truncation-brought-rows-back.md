# A lost truncation brought rows back

**Found by** a model-run test of damage and repair. It put a table's old tail back after a vacuum had cut it off. The mirror counted 99,960 rows for 50,000, also after restarts.

**Cause.** The page map knew nothing of a page beyond a file's end, so any page passed there. The review trusted a busy file that had not shrunk.

**Fix.** Such a page must be zeros until the standby writes it. That holds after a cut in this start, and by the manifest's length at a later one.
A limit on the length itself would be wrong, since replay adds zeros by `fallocate`.

**Cost.** None. **Test.** `test_rows_do_not_come_back_with_a_lost_truncation`.
