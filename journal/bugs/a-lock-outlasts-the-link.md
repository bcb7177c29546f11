# A lock whose commit does not come keeps its table from readers

**Open.** **Found by** a model-run check of clients' records. The fibre was cut inside an `ALTER TABLE`. Queries of that table hung, while the mirrors said that they were open.

**Cause.** Replay takes the lock as its record comes, and only the commit releases it.

**Done.** A warning names the table's OID once replay has had no WAL for 3 s. That is no cure.

**Ruled out by reading.** Holding the lock's record until its commit has arrived would stop replay for the whole of every migration, and break the promised lag.
Letting readers past the lock means taking it from replay and giving it back before the next record, and PostgreSQL has no call for either.

**Test.** `test_lock_of_a_plant_that_is_gone.py` requires the warning, and is expected to fail for the answer.
