# Readers failed, and nothing named the cause

**Found by** a model-run test of the manual. A mirror said `live`, with no warning, while:

| What failed | Cause | Fix |
|---|---|---|
| PL/pgSQL, after a minor release was unpacked | The running server cannot load the new libraries | The mirror follows the size and time of `postgres` and `plpgsql.so`. It warns, and restarts the standby once they are left alone |
| Columns in lz4 | This build lacks it | A warning names the database |
| A reader with an MD5 password | Only the first reader of each kind was looked at | A warning names the role |

**Cost.** An update of PostgreSQL ends the mirror's sessions, audits too.

**Tests.** In `test_readers_turned_away.py`. They replace one library, and mark a column in the catalog, in place of a second build of one major version.
