# A mirror that returned to its old directory went back in time

**Found by** a model-run test of the operator's procedures.

**It showed** as row 1 on a mirror that had shown row 2. Its `data_dir` was moved to a new disk, and back again while its receiver was down.

**Cause.** The machine's record of what a mirror has shown was named by the directory's real path. Each directory had its own record, and the old one vouched for the old disk.

**Fix.** The record is one file with two names: by the historian's first plant key, which no rotation removes, and by the path. At a start the later record takes both.
The mirror's name alone would not do, since two installations on one machine can use the same names. The path stays because 0.3.0 wrote it, and for a key file that is made anew.

**Cost.** One more directory entry. Two mirrors of one historian that share a name and a machine now share the record, as they share the receivers'.
A mirror whose directory and first key are both changed at once, and changed back, still has two records.

**Test.** `test_moved_mirror.py`.
