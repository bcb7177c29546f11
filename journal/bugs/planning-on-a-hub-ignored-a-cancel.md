# Planning on a hub ignored a cancel

**Found by** a model-run test of the hub.

**How it showed.** A query with 20,000 pairs of constants ended 37 to 84 s after it was cancelled.

**Cause.** The deparser compares each constant with all earlier ones, and never checked for interrupts.

**Fix.** It checks at each node of an expression.

**Cost.** None. Such a query takes as long to plan as before.

**What failed.** Nothing.

**Test.** `test_a_query_with_many_constants_can_be_cancelled` in `tests/e2e/hub/test_large_queries.py`.
