# The start of a long, rotten record is signed

**Found by** reading the code, and shown by a model-run test that flipped a bit in a record of 48 MB.

**It shows** as a fork once the plant's file has been mended, and only a reseed helps. No mirror replays the record, since its end is withheld.

**Cause.** The cutter holds back 32 MB of an unfinished record. Beyond that it signs pages before the CRC is known.

**What failed.** 8de4511 read on to such a record's end, checked it, and streamed that part again. A model-run test of that fix found a worse bug: a primary that is
shutting down begins no new stream, so the commits after the record stayed on the plant. With segments of 64 MB and `archive_mode`, the padding at every clean shutdown
counted as such a record, and a plain switchover left a gap. The fix was undone.

**Fix.** The rest of such a record waits in a nameless file (`Overflow`), under a checksum, until its CRC has held. The stream is read once.
The padding after a switch does not wait, since its record's CRC is already known.

**Cost.** Up to 1 GB of the sender's disk outside the quota, for as long as the record takes to ship, and its first frame leaves only when all of it has been read.
If the disk fails or is full, the sender connects again and cuts that record as it comes, so that the log does not stop.

**Tests.** `test_mirrors_go_on_once_rot_in_a_record_of_48_mb_is_mended` and `LongRecordTest`. `test_shutdown_after_long_records.py` fails with 8de4511.

**A test that the fix broke.** `test_a_crash_inside_a_large_record` waited for half a record to reach the mirror, which no longer happens while the sender has room.
It now runs twice: as before with a limit on the size of the sender's files, and with the record held.
