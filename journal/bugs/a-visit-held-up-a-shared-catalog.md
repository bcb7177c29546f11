# A visit held up the rebuilding of a shared catalog

**Found by** a model-run test of [the lock that a visit takes](visits-failed-a-forced-drop.md), which caused it.

**It showed** in one of 100 `VACUUM FULL pg_database` beside DDL in another database. The command took 10 s, and so did every login to the plant.

**Cause.** The transaction that holds the database's lock also kept its lock on `pg_database`. The command waited for it, the visitor's login for the command, and the transaction for the visitor.
It gave way only to a command that wanted the database.

**Fix.** It ends at once if anybody waits for a table that it holds.

**Cost.** One more query every 200 ms of a slow visit. That visit goes on without the lock, so a forced drop that meets it can fail.

**Test.** `test_visit_beside_a_shared_catalog.py`.
