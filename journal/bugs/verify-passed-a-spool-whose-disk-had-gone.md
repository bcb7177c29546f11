# `verify` passed a rotten spool whose disk had gone

**Found by** a model-run test of recent fixes.

**It showed** as exit status 0, and no word of a damaged spool whose directory went away between the two readings.

**Cause.** Every missing segment file was taken for one that a running node had evicted. What the first reading had found in it, errors included, was dropped.

**Fix.** A file counts as evicted only if its directory still holds a spool, since an unmounted disk leaves an empty one. Otherwise `verify` fails.
An evicted file is listed, and its damage, refused frames and read errors count.

**Cost.** `verify` must be run again if a mirror removes a whole former database meanwhile. The JSON has a new list, `evicted`.

**Test.** `test_verify_of_a_lost_disk.py`.
