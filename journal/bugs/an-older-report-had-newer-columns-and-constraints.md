# An older report had newer columns and constraints

**Found by** three model-run tests: of the operator's tools, of clients, and of a recorded load. One commit renamed `n` to `halves` and doubled it, and an older report gave the old number under the new name.
After a clean-up and `ADD CHECK`, or `SET NOT NULL` on version 18, it counted 0 rows for 10. The plant does the same.

**Cause.** PostgreSQL takes columns and constraints from the newest catalogs, and the planner skips what a constraint forbids.

**Fix.** `preload/newer_columns.cc` compares them with the snapshot's, and the statement fails with 40001 if:

- it reads a column whose name, type, collation or virtual expression is new, or reads all that a drop has left. Under `READ COMMITTED`, a row must have been updated or deleted too, so that a `COPY` that waits for a plain `ADD COLUMN` goes on;
- a table in its plan has a new or newly validated `CHECK` or `NOT NULL`, and a row that the snapshot sees has been updated or deleted. The plant has checked all the others.

`COPY` of a table has no plan, and `pg_dump` names its snapshot's own columns, so a dump goes on. A unique key needs a new index, which already counts as a rebuild. Foreign keys guide only estimates.
The two cases of an emptied default partition had been cured with the check of rebuilt catalogs, and only their marks went.

**Cost.** Only a transaction that is older than a commit to a catalog pays: three more look-ups for each table in a plan. After a new constraint, it scans that table once for changed rows.
A partitioned table is not scanned for an older transaction, which fails at once. A changed row counts even if it met the constraint, and the statement need not have a condition that the planner could use.

**Rejected.** To run the `CHECK` on the changed rows would fail fewer statements. But it calls the plant's functions as the reader, and its errors could show values that a policy hides.
To fail on any change of columns would fail `pg_dump` beside `ADD COLUMN`.

**Left.** A statement that names only unchanged columns, but not all of them, has its snapshot's values. Under `READ COMMITTED`, that `COPY` lacks rows that the migration inserted, as on the plant.

**Tests.** `test_columns_newer_than_the_snapshot.py`, `test_constraints_newer_than_the_snapshot.py`, `test_rows_that_the_planner_rules_out.py` and `test_pg_newer_columns.py`.
