# A patch gave a rotten page a fresh checksum

**Found by** a model-run test of [the fix for a patch's size](a-patch-outgrew-its-room.md), which caused it. A bit rotted between the check of a page and its retouching, and the mirror was `live` with it.

**Cause.** The piece counted as known, so with no restart it was never held against the sums.

**Fix.** A piece that is retouched does not count as known.

**Cost.** Those pieces are read once more while the mirror is closed. **Tests.** `PatchTest.APageThatRotsBeforeItIsRetouched...` and `test_rot_under_a_patch.py`.
