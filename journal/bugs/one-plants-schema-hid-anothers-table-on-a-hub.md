# One plant's schema hid another's table on a hub

**Found by** a model-run trial of [the fix for `"$user"`](a-hub-took-the-person-for-the-user-in-a-search-path.md).

**It showed** with two plants, of which only one had `reader.sites` beside `public.sites`. `SELECT count(*) FROM sites` gave 3 on each mirror, and 3 for 6 on the hub.

**Cause.** The hub searches all plants' schemas together. It found `reader.sites`, which the second plant lacks.

**Fix.** The hub follows the path through each plant's own tables. If a name ends in different schemas, somebody must choose a path.

**What was rejected.** Resolving `"$user"` for each plant. That misses plants that both have the schema, but not the same tables in it.

**Cost.** Such a site's queries fail until the operator or the session sets `search_path`.

**Test.** `tests/e2e/hub/test_schema_of_one_plants_role.py`.
