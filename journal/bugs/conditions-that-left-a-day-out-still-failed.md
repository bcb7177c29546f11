# Conditions that left a day out still failed

**Found by** a model-run trial of history.

**It showed as** 55000 for a day in doubt, or an expired one, that the query's conditions left out.

**Cause.** An `OR` and a comparison of a whole number with a `numeric` gave no bound. A `timestamp` in a zone with summer time always had a day's slack.

**Fix.** An `OR` passes over the slices that none of its arms can touch. A bound sees through the cast of a whole number. The slack is that of the zone's changes within two days.

**Test.** `test_no_query_fails_for_a_backslash_or_for_a_day_that_its_conditions_leave_out` in `tests/e2e/lake/test_history_columns.py`.
