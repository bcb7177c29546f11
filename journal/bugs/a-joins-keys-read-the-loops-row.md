# A join's keys read the loop's row

**Found by** a model-run test of the hub's answers, with generated joins.

**It showed** in three ways. `EXISTS` gave 0 rows for 2. `WHERE id = 7 AND EXISTS (...)` failed with "index key does not match expected index column".
And a parallel worker crashed, which ended every session of the hub.

**Cause.** A scan gathers a join's keys with a second copy of the other side's plan. On the inner side of a nested loop, PostgreSQL turns that side's columns into
the loop's parameters, in the copy too.

**Fix.** A scan with keys is the inner side only of a hash join or a merge join. `enable_nestloop` only discourages, so the planner is given an outer side without
the lists of paths from which it makes nested loops. The same keys are sent as before.

**Tests.** `test_a_join_sends_all_its_keys_whatever_the_plan` and `test_a_parallel_plan_can_gather_the_keys`, in `tests/e2e/hub/test_plans.py`.
