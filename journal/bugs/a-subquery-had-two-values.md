# A subquery had two values

**Found by** a model-run trial of the hub.

**How it showed.** `WHERE (SELECT historian FROM alarms ORDER BY severity DESC LIMIT 1) = historian` gave no rows in about a third of its runs, when two sites tied.

**Cause.** Cutting a part out copied the subquery into the test of `historian` or into a parameter's guard. Each copy asked the mirrors, whose rows come in the order of their arrival.

**Fix.** After a cut, equal subqueries that use none of that level's rows read one materialized CTE. Sorting the rows by historian would only have hidden most cases.

**Test.** `test_a_subquery_that_ties_is_asked_for_once`.
