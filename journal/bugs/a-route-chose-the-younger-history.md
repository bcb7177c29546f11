# A route chose the younger history

**Found by** a model-run trial of history in SQL.

**How it showed.** A route, or a hub's query of two tables, failed for early days although a sibling had them.

**Cause.** A route keeps its mirror, and a statement stays with the mirror of its first scan. Neither knew which had more days.

**Fix.** A mirror says so if it lacks days. A route and a hub then prefer its siblings, and fall back on it.

**Test.** `test_a_mirror_that_began_later_refuses_the_days_that_only_its_sibling_has` in `tests/e2e/lake/test_history_in_sql.py`.
