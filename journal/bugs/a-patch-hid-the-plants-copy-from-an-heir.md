# A patch hid the plant's copy from a sibling's heir

**Found by** a model-run test of [the comparison of an heir with the plant's copy](a-siblings-copy-was-never-held-against-the-plants.md).

**It showed** as 999 rows for 1,000 on a `live` mirror with no warning. Its sibling had a wrong page, and the receiver held a whole copy and a later patch.

**Cause.** Only the newest copy was compared. A patch has only digests of the pages that it leaves out, and one that differs says nothing of a database that is younger than the patch.

**Fix.** An inherited database is first compared with the newest copy that is no patch.

**Left.** A copy that was resumed has such digests too.

**Cost.** One more reading of the database.

**Test.** `test_heir_after_a_patch.py`.
