# Expressions changed on the way to a mirror

**Found by** model-run tests of the hub's answers, and of what the code assumes of other software.

| It showed as | Cause | Fix |
|---|---|---|
| A sample by `random()` in a subquery on `historian` had all rows or none | `contain_volatile_functions()` does not look inside a subplan, so the condition was tested once for each historian | If any of the query's subplans is volatile, a condition with a subplan is tested for each row. Doing so always would have asked historians that a reader had left out |
| `GROUPING(historian)` failed with XX000 | It was taken for an expression of the column | Such a query is grouped on the hub |
| `state = 'open'` found 0 rows of 2, where the plant had its own cast of that enum to `text` | Values were fetched by `::text` | They are fetched by their type's output function |
| `max(word::oid::bigint)` was 7 for 4294967293, and `GROUP BY code::varchar` failed with XX000 | A cast was sent as its function, which can give another type | The result is cast too |
| A report of 1,800 aggregates failed with 54011 | Each was a column of the mirror's statement | Such a query is grouped on the hub |

**Cost.** The queries that now stay on the hub pull their rows.

**Tests.** `tests/e2e/hub/test_plans.py`.
