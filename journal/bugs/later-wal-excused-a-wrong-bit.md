# Later WAL excused a wrong visibility bit

**Found by** a model-run test of the mirror's pages. The plant shipped a map with a wrong bit, an audit held replay, and the plant then vacuumed that page. Index-only scans counted 8 rows for 7 until the audit ended.
Reading the code for the same mistake gave two more ways, and tests showed both.

| Way | Cause | Fix |
|---|---|---|
| Behind an audit | A bit is judged by the manifest, which has had all WAL that has arrived. A vacuum, truncation or drop that waits for replay excused it | A verdict notes the manifest's position, and the standby gets it only once replay is there |
| After a crash | A start follows WAL that the manifest has had, and cannot tell what a page was before. So it supposed that each change of a page would clear its bit. Replay clears it only if the record says so | The manifest reads that flag, for new records too |
| A map over 1 MiB, or a table that is written only beyond its first GB | A map was judged again at one restartpoint after it changed. If it was ahead of that one too, no further one looked, until the scrub | A map with a page ahead of the restartpoint is judged again at the next. So is each map after a restartpoint that the mirror did not see |

**Cost.** While an audit holds replay, no further page of a map becomes trusted, so index-only scans near pages that were vacuumed just before go on visiting the table. Not measured.

**Not chosen.** To judge by each page's state at the restartpoint needs that page's history, which the stored manifest lacks.

**Guessed wrongly.** Large maps looked as if they were stamped unread, like large tables. They are not: the manifest never calls a map busy.

**Tests.** `test_map_judged_by_later_wal.py` has one for each row, and each failed before. `test_pg_files.py` shows that no kind of change makes a sound bit look wrong.
None stages a restartpoint that the mirror did not see, or one between two slices of a map.
