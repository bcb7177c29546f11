# An imported snapshot saw later commits

**Found by** a model-run reading of PostgreSQL's `ExportSnapshot`, then shown on a real mirror.

**It showed** while a transaction on the plant had over 64 subtransactions. A session exported its snapshot and saw 7 rows. One that imported
it, as the workers of `pg_dump -j` do, saw 159, with no error: the rows of every transaction that was running and had since committed.

**Cause.** A standby's snapshot has all running transactions in `subxip`. PostgreSQL 14.23 and 18.6 leave that list out of the export of an
overflowed snapshot. Debian's 15.20 writes it, and did not have the bug.

**Fix.** The preloaded library exports a copy that says it is not overflowed, so the list is written. One entry in `xip`, which a standby
neither fills nor searches, marks it. After `SET`, a transaction whose snapshot has that mark gets the flag back. Other snapshots are
exported as before. The cost is a check at each `SET`, and one copy of the snapshot at such an export.

**Test.** `tests/e2e/snapshots/test_exported_snapshots.py`, with and without JIT, and with a snapshot that its importer exports again.

**Guessed wrongly.** That every version had it. The test first passed without the fix, since it ran on 15.20.
