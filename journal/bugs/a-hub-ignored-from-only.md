# A hub ignored FROM ONLY

**Found by** a model-run test that tried other systems' public bug reports.

**It showed** as 1,000 rows for the plant's 3, in a table with a child. Also, a bare `xmin` in a subquery of a plant's table gave that of the outer query's table, and a plant's view with a column `xmin` was missing.

**Cause.** Readers see each table as a view. PostgreSQL ignores `ONLY` before a view, and a view has no system columns.

**Fix.** A hook looks at each query before its views are expanded. After `ONLY` it puts the foreign table in place of the view, and the mirrors get `ONLY` too.
Refusing it would have broken queries of tables that have no children. It is refused only in policies, rules and unquoted function bodies, which PostgreSQL parses without that hook.
The same hook refuses such an `xmin`, and the foreign table has another name for such a column. It costs one walk of each query.

**Tests.** `test_only_leaves_out_the_children` and `test_a_system_column_is_not_taken_from_an_outer_table`, in `tests/e2e/hub/test_plans.py`.
