# A deaf client could not be ended behind a locked catalog

**Found by** a model-run test of readers.

**It showed** as a live mirror that stood still and let nobody in, after a paused `pg_dump` and `VACUUM FULL pg_proc`.

**Cause.** The query that finds and ends such a client waited for the same catalog. The stall was not counted either, so no restart came.

**Fix.** While the mirror's queries fail and a catalog may be locked, it reads from `/proc` whether replay waits and which sessions wait to write, and signals the likeliest. That wait counts towards the restart. The session with the most temporary files is ended by a signal too, whether or not queries work.

**Cost.** The order is a guess from how each process is scheduled, so another client that does not read can be ended first.

**Test.** `test_deaf_client_behind_a_locked_catalog.py`. None has temporary files beside a locked catalog.
