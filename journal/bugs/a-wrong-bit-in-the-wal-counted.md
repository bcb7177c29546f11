# A wrong visibility bit in the plant's WAL counted until the standby wrote it

**Found by** reading [the manual's exceptions](../the-manuals-exceptions.md). The plant's disk lost a write to a map, and its next vacuum shipped that page whole. An index-only scan on the mirror counted a deleted row, as on the plant.

**Cause.** The mirror judges a map on the disk, and the page was only in the standby's buffers.

**Fix.** The mirror tells the standby up to which LSN it has judged all maps. An index-only scan visits the table where the map's page is newer, as it does already where it is newer than the scan.

**Cost.** After a vacuum, such scans of the 256 MB around each vacuumed page cost as much as plain index scans, until a few seconds after the next restartpoint. A map that changed is read once more for each restartpoint. Neither is measured.

**Not chosen.** To judge the image as the WAL passes would race with replay, and need decoders for three kinds of compression. To keep the image from replay would need each version's own structures.

**Tests.** `test_pg_withheld.py`: the test of a wrong bit expected the deleted row at first, and now forbids it. Another shows that a sound map is trusted again.
