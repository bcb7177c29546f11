# Names that a migration leaves to others

**Found by** a model-run test of the checks of newer columns and casts.

**It showed** in `REPEATABLE READ` reports that are older than a migration. A renamed column bound to the outer query's, a dropped one left a `NATURAL JOIN`, and a domain that was made anew changed a cast. The plant's own older snapshots do the same.

**Cause.** The checks look at what the plan reads. They cannot see what a name would have meant in the snapshot.

**Open.** No fix was tried. Failing each query of a table that has lost a column's name would cure the first two, and fail many sound ones.

**Test.** `test_names_newer_than_the_snapshot.py`, expected to fail.
