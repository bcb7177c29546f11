# A rebuild wrote into a surviving tablespace

**Found by** a model-run test of the operator's tools.

**How it showed.** The plant lost its data directory, but not the disk of a later tablespace. The restore exited 0, and a table then had 4,870 rows, with 1,000 in its primary key and on the mirror.

**Cause.** The manual asked for an empty directory, and nothing checked. Replay wrote into the old files, whose later pages stayed.

**Fix.** The restore refuses before replay if a directory that the WAL names holds files of that major version.

**Cost.** None.

**Test.** `tests/e2e/past/test_rebuild_over_a_surviving_tablespace.py`.
