# A rebuilt plant did not archive

**Found by** a model-run test of what the code assumes of other programs. The archive refused a rebuilt plant's old segments, so all later ones waited. The plant's own backup recovered 100 rows of 1,000, with no error.

**Cause.** The restore left no archive status, and promoted with `archive_mode` off. PostgreSQL offers any segment without a status before it removes it, but marks a history file only as it writes it.

**Fix.** Files of earlier timelines get `.done`. The new history file, and any finished segment of the new timeline, get `.ready`.

**Cost.** None. WAL that crossed the link but that the lost primary never archived stays out of the archive, as after any promotion, so the manual now asks for a new backup.

**Test.** `test_backups_by_the_manual.py`.
