# The start of a long, rotten record was signed

**Found by** reading the code, and shown by a model-run test that flipped a bit in a record of 48 MB.

**It showed** as a fork once the plant's file had been mended, and only a reseed helped.

**Cause.** The cutter holds back 32 MB of an unfinished record. Beyond that it signed pages before the CRC was known.

**Fix.** The sender reads on to such a record's end and only checks it. If the CRC holds, it streams that part again and cuts it. Memory stays as it was.

**Cost.** All but the first 32 MB of the record are read twice, and none of it leaves until the plant has written its end. With WAL segments of over 32 MB,
the same goes for the padding after a switch. Rot that comes between the two readings, or that an earlier release has signed, still needs a reseed.

**Test.** `test_mirrors_go_on_once_rot_in_a_record_of_48_mb_is_mended`.
