# A hub answered by an enum's old labels

**Found by** a model-run test of the hub's answers, and one that tried other systems' public bug reports.

**It showed** until the hub had followed a change, which a report can put off for minutes. After a reordering, `max(level)` was wrong. After a renaming, a filter on the old label counted 0 rows of 500.

**Cause.** A scan took any type that is not built in for the enum that the hub had declared.

**Fix.** A scan that uses an enum asks for its labels after its rows, in the same round trip. It fails with HV021 if one is gone or out of order.
It calls `enum_range()`, because a query of `pg_enum` sees the snapshot while rows are written with the present labels.
An added label fails only the queries that fetch it, as before.

**Cost.** One more small statement in such a scan.

**Test.** `test_a_query_of_a_changed_enum_fails` in `tests/e2e/hub/test_types_that_a_plant_changes.py`.
