# A hub counted the rows of a dead mirror

**Found by** a model-run test of the hub.

**How it showed.** With `max_pull_mb = 10`, a query of 7 MB failed with 53400 when its mirror was killed and a sibling answered.

**Cause.** The rows of the failed attempt still counted, though nobody could read them.

**Fix.** When an attempt ends without an answer, its rows come off the count.

**Cost.** They stay in the temporary file until the scan ends, so that file can be larger than the limit.

**What failed.** Nothing.

**Test.** `test_a_query_within_the_limit_survives_the_loss_of_a_mirror` in `tests/e2e/hub/test_large_queries.py`.
