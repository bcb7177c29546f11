# A hub answered by a catalog that had changed

**Found by** a model-run review of the limits that the docs called unavoidable.

**How it showed.** A plant changed a column's collation, its stop words, or added its own `round(real)`. Until the hub's next look, queries gave the answers from before the change.

**Cause.** A scan checked the columns' types on the mirror, but took the rest from the survey.

**Fix.** A scan's first statement now also asks the mirror for functions and operators with the names that the query calls, and for the search configurations that it uses.
The query fails if any is not as the survey found it. A rescan does not ask again.

**Cost.** About 2 ms for each scan that calls a function. Historians are asked together, so it does not grow with their number. Such queries fail until the hub has followed.

**What failed.** One digest of the whole catalog was rejected. Any new function would have failed every query for a few seconds.

**Still open.** No scan checks its columns' collations.

**Test.** `tests/e2e/hub/test_changes_that_a_hub_has_yet_to_follow.py`.
