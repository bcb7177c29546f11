# One large catalog stopped a hub

**Found by** a model-run test of the hub.

**How it showed.** With `max_pull_mb = 1`, one plant made 300 tables of 30 columns. The hub followed no plant's changes, and exited at its next start.

**Cause.** The supervisor read the plants' catalogs under the limit that is meant for readers' rows.

**Fix.** The supervisor's sessions have a limit of their own, which no catalog reaches.

**Cost.** None.

**What failed.** This is a fix in part. One statement still reads and applies all catalogs, within 2 minutes. A plant with 26,000 tables once went over that. No fix of that was tried.

**Test.** `test_a_large_catalog_on_one_plant_does_not_keep_the_hub_from_starting` in `tests/e2e/hub/test_tables_that_a_hub_cannot_show.py`.
