# A stored plan trusted a new unique index

**Found by** a model-run trial of a mirror's database. A cursor's function counted 1 for 2, after a newer statement had planned that function.

**Cause.** The planner judged a unique index by the active snapshot, and PL/pgSQL stored the plan for the cursor's older one.

**Fix.** A transaction that is older than any rebuild in its database trusts only the indexes whose row in `pg_index` precedes `TransactionXmin`. That is PostgreSQL's test for `indcheckxmin`, and it needs no OID, so it also holds for a widened or a partitioned index. Importing a snapshot resets the stored plans.

**Not chosen.** `TransactionXmin` alone would cost new sessions their plans whenever the plant has a long transaction.

**Tests.** `test_a_stored_plan_trusts_no_unique_index_that_is_too_new_for_an_older_snapshot`.
