# A segment that could not be opened hid its rows

**Found by** a model-run test of damage and repair. After `chmod 0` on a table's second file, a `live` mirror counted 131,072 rows for 135,000.

**Cause.** PostgreSQL's `mdnblocks` takes any failure to open the next segment for the table's end. So the shim's `EIO` for a missing segment was ignored too.

**Fix.** If a later segment has pages and cannot be opened, the extension raises 58030 from within `open`. Replay fails too, since it could skip a truncation.

**Cost.** PostgreSQL no longer closes other files and tries again if it runs out of descriptors at such a segment.

**Test.** `test_segment_that_cannot_be_opened.py`.
