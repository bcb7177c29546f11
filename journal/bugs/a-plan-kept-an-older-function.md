# A plan kept an older function while it waited

**Found by** a model-run test of plans and definitions. One commit reloaded the partitions and replaced a function, and a `READ COMMITTED` query that waited for it gave 70 for 7. The plant does the same.

**Cause.** The planner inlines or folds a function, and then waits for a partition's lock. The statement runs under a later snapshot, and was planned again only for other children.

**Fix.** The functions that the planner looks up are noted, the last 256 of them, and `preload/stale_plans.cc` also plans again if one has been replaced. That costs a look-up for each, and only if the session has heard of a change meanwhile. If another of them was dropped too, the query cannot be planned again, and fails with 40001.

**Open.** A function that was dropped and made anew, and an enum's literal, are resolved by the parser. The planner's hook has only their OIDs, so planning again cannot mend them. To fail instead was considered and not built, since a deployment in the same words would then fail each query that waits for it.

**Test.** `test_a_query_that_waits_for_a_partition_has_the_function_that_goes_with_its_rows`.
