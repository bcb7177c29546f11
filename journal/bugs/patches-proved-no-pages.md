# Patches and resumed copies proved no pages

**Found by** reading the journal (K10). A lone mirror went on serving a page with the right checksum and LSN, and too many rows, after a patch or a resumed copy had contradicted it.

**Cause.** The proof took only a copy that left no page out.

**Fix.** It reads any copy's last pass, and needs no earlier one. Pages that are carried are compared as before. For those that are left out, the mirror works out the piece's digest from its own file.
A digest that differs is looked at again once a restartpoint has passed the copy's end, and counts only if none of its pages is torn or has changed since the copy began.

Two things followed. A patch can be silent on a page, so the plant's older word now stands unless the newer speaks of it, as a sibling's does. And one wrong page makes a whole digest differ, so the plant's disk is not blamed for the others.

**Cost.** Each patch has every mirror read its files once. A digest that differs puts up to 128 pages in doubt, and cannot join a sibling's vote on one of them. A lone mirror whose plant has lost a write withholds those pages until a whole copy and a reseed.

**Not chosen.** To read a resumed copy's earlier passes would name the very page. But receivers may have evicted them, and nothing signs the end of their history.

**Tests.** `test_lost_writes.py`, `test_needless_alarms.py`, and `test_unproven_pages.py`, which also sends patches to a sound mirror of a busy plant. `PageProofTest.AGroup...`, `VerdictTest.APatch...` and `VerdictTest.APageInDoubt...`.
