# A start at a waypoint lacked the pages of removed files

**Found by** model-run trials of a mirror's database, and of what the code assumes of PostgreSQL.

**How it showed.** In three ways. On 16 to 18, a record of a BRIN index that was later dropped crashed replay. On 18.0 and 18.1, replay read beyond the end of a table that two vacuums had shortened. And a large table that was later truncated was filled with zeros again, at 1 s and 1 GB for each GB.

**Cause.** The images of a file that replay had since cut or dropped were left out, so records met a shorter file than the first time.

**Fix.** Replay journals each fork's length before it removes pages, and a start gives the file that length again as a hole, with its images. A start from a checkpoint has no images, so there a record of BRIN whose page is missing is left out. See [the decision](../pages-that-replay-needs.md).

**Test.** `AFileThatReplayHasCutOrDroppedGetsItsLengthAndItsPagesBack` and `test_replay_finds_the_pages_of_files_that_were_dropped_or_cut_since_the_waypoint`.
