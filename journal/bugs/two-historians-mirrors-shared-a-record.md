# Mirrors of two historians shared one record of what they had shown

**Found by** a model-run test of recent fixes.

**It showed** as a mirror that stayed closed until a reboot. It had the name of another historian's mirror on its machine, and was moved to the `data_dir` that the other had left.

**Cause.** The old path stayed a name of the other mirror's live record, which was always the later one. So the second mirror's key was linked to it too.

**Fix.** At a start, a record loses every name but its present two. The path's record also never replaces the key's if they are of different clusters, which covers two mirrors that swap directories while both are stopped.

**Cost.** After a move or a change of keys, one listing of the directory. A mirror whose record is not found by either name needs the plant or its receivers to open.
A mirror with no record yet still takes over the one at its path, as in 0.3.0, if the former owner has not started since it left.

**Test.** `test_directory_used_again.py`. The swap has no test.
