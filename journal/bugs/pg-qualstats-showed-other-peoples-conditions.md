# pg_qualstats showed other people's conditions on a hub

**Found by** a model-run test of clients.

**How it showed.** One person read the constant of another's `WHERE` in `pg_qualstats`.

**Cause.** People share a plant's role, and a hub's sessions switched off only `pg_stat_statements`.

**Fix.** They also switch off `pg_qualstats`, `pg_stat_monitor` and `pg_store_plans`.

**Cost.** Those extensions do not count a hub's queries.

**What failed.** No general rule was found. Nothing tells what a library's hooks collect, and a library may also mask rows, so its hooks cannot be skipped.

**Test.** `test_statistics_of_queries.py`, which checks the setting and needs no extension.
