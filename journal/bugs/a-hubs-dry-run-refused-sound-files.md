# A hub's dry run refused sound files

**Found by** a model-run trial of [the fix that added the dry run](a-removal-on-a-hub-waited-for-other-things.md).

**It showed** when a file gained a `REVOKE` and a view that uses `pg_trgm`, while a query read the table. The reload was refused, so the right stayed.

**Cause.** The dry run renamed the extension's schema, and `CREATE EXTENSION IF NOT EXISTS` made no new functions.

**Fix.** There is no dry run if it would set an extension aside.

**Cost.** On such a hub, a reload can end the queries in its way and then refuse a file for a typo.

**Test.** `tests/e2e/hub/test_dry_run_of_sound_files.py`.
