# A kill in the replay of DROP DATABASE

**Found by** a model-run test of the standby.

**It showed** as a standby that panicked at every start with "WAL contains references to invalid pages", until its sound database was rebuilt.

**Cause.** PostgreSQL removes a dropped database's files without first moving the minimum recovery point past that record, as it does for a table.
The next start was consistent before the record that excuses the missing pages.

**Fix.** The library in the standby moves that point before replay removes any file of a database. That also syncs the record first.
Editing `pg_control` before a start was not chosen: it needs the record's timeline, and must tell a removal that has begun from one that is still held back.

**Cost.** One sync for each dropped or moved database.

**Tests.** `StorageTest.NoFileOfADroppedDatabaseGoesBeforePgControlHasPassedThatRecord`, and `test_a_kill_in_the_replay_of_drop_database_costs_no_rebuild`.
