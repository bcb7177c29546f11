# No dump of the past after retention

**Found by** a model-run test of an engineer's everyday work.

**How it showed.** After a partition was dropped, `pg_dump` of any earlier moment was denied, and no warning named the partition.

**Cause.** A dropped partition was closed like any dropped table, and left out of the warning.

**Fix.** It is open to those who could read it then and may read its parent in full today. The warning names all that is closed.

**Cost.** The warning can be long.

**Test.** `test_an_ordinary_past_stays_open_after_retention_and_a_deployment` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`.
