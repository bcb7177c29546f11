# A patch took twenty times its size

**Found by** a model-run test of base copies. After a `VACUUM` on a plant without checksums, a patch of 11 MB was stored as 230 MB.

**Cause.** The stored patch held each whole page whose all-visible bit had changed.

**Fix.** It holds one bit for such a page. Applying it reads the page, drops its hints, and sets the mark and the checksum. That gives the same bytes from a page that a power cut has torn half-way, and the sums check the result.

**Cost.** Those pages are read once more while the mirror is closed.

**Tests.** `PatchTest.PagesThatOnlyBecameVisibleTakeNoRoom` and `test_a_patch_takes_at_most_twice_its_size_on_disk`.
