# A hub went by settings that a query did not use

**Found by** a model-run trial of the hub's checks of settings. No release had the bug.

**How it showed.** While two plants differed in `bytea_output`, a filter in a shared SQL function stayed on the hub, and the query failed at `max_pull_mb`.
A person whose role had another `search_path` could not read even `public.notes`.

**Cause.** The checks could not see into a function that the planner inlines, so none was inlined while any setting was in question. And a query's tree does not tell whether a name had its schema.

**Fix.** The checks analyse such a function's body as the planner will, and it may then be inlined. That also applies the checks of versions and of the plants' own functions to it.
PostgreSQL's lexer finds the names that stand without a schema where a table's may. The search path counts only for those tables.

**Cost.** Planning lexes the query once more, and parses each such function once more. Through a temporary view, every name counts as bare.

**What failed.** Checking the finished plan was rejected, since the planner has folded constants by then.

**Test.** `tests/e2e/hub/test_sound_queries_that_a_hub_refuses.py`.
