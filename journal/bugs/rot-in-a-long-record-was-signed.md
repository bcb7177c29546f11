# The start of a long, rotten record is signed

**Found by** reading the code, and shown by a model-run test that flipped a bit in a record of 48 MB.

**It shows** as a fork once the plant's file has been mended, and only a reseed helps. No mirror replays the record, since its end is withheld.

**Cause.** The cutter holds back 32 MB of an unfinished record. Beyond that it signs pages before the CRC is known.

**What failed.** 8de4511 read on to such a record's end, checked it, and streamed that part again. A model-run test of that fix found a worse bug: a primary that is
shutting down begins no new stream, so the commits after the record stayed on the plant. With segments of 64 MB and `archive_mode`, the padding at every clean shutdown
counted as such a record, and a plain switchover left a gap. The fix was undone.

**Not tried.** Keeping the record's pages on the spool's disk until its end has come, which needs room for up to 1 GB outside the quota.

**Tests.** `test_mirrors_go_on_once_rot_in_a_record_of_48_mb_is_mended` is expected to fail. `test_shutdown_after_long_records.py` fails with that fix and passes without it.

Open.
