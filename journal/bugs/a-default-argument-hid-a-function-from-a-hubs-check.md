# A default argument hid a function from a hub's check

**Found by** a model-run trial of the fix for the hub's text rules.

**It showed** with plants in `en_US` and `sv_SE`. A shared SQL function that filters on `name < 'c'` gave 3 rows for 2 when called as `early()`. As `early('south')` it was rightly refused.

**Cause.** The check looks into each function that the planner will inline. The planner first fills in defaults, orders named arguments and simplifies the rest. The check did not, so it took the function for one that is planned by itself.

**Fix.** The check expands the arguments too. It also looks into a function whose arguments are volatile or have a subquery, since the planner may simplify those away.

**What was rejected.** Simplifying as the planner does would raise errors from branches that never run.

**Cost.** One more lookup in the catalog's cache for each function in `FROM`.

**Test.** `test_an_sql_function_is_checked_however_it_is_called` in `tests/e2e/hub/test_text_rules.py`.
