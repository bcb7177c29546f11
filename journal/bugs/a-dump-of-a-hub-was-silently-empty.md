# A dump of a hub was silently empty

**Found by** a model-run test of an engineer's everyday work.

**It showed** as exit status 0 and no rows from `pg_dump --table=readings` on a hub.

**Cause.** The plants' tables are views there, whose rows `pg_dump` skips.

**Fix.** The hub refuses `pg_dump` as it begins its transaction, and names the audit mirrors. It goes by that program's settings, since its `application_name` can be overridden.

**Cost.** The server cannot tell what a dump is to hold, so one of local tables or of definitions alone fails too. The SQL files have the former.

**Test.** `tests/e2e/hub/test_tables_that_a_hub_cannot_show.py`.
