# Held cursors passed a hub's limit

**Found by** a model-run test of the hub.

**How it showed.** With `max_pull_mb = 10`, a session opened 30 cursors `WITH HOLD` of 7 MB each.

**Cause.** PostgreSQL copies such a cursor's result and ends its scans, which took their rows off the count.

**Fix.** The rows count until the cursor is closed, as far as its result is that large. So a held total of many rows counts for little.

**Cost.** The commit reads the cursor's result once more.

**What failed.** Nothing.

**Test.** `test_cursors_with_hold_count_towards_the_limit` in `tests/e2e/hub/test_large_queries.py`.
