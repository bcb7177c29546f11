# An older report misses the rows of two kinds of dropped table

**Found by** a model-run test of the guard against rebuilds. A `REPEATABLE READ` report lacks the rows of a dropped `INHERITS` child, and finds a table empty that was dropped and made anew in two commits. A report on the plant does the same.

**Cause.** Only the relations that the dropping commit invalidates are guarded. PostgreSQL invalidates no parent for such a child, and the later table has an OID that the drop does not name.

**Not tried.** Reading `pg_inherits` changes from the WAL, and failing an older snapshot on any table that was created after a drop that it does not see.

**Test.** `test_drops_the_guard_misses.py`, which is expected to fail.

Open.
