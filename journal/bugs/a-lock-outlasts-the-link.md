# A lock whose commit does not come keeps its table from readers

**Open.** **Found by** a model-run check of clients' records. The fibre was cut inside an `ALTER TABLE`. Queries of that table hung, while the mirrors said that they were open.

**Cause.** Replay takes the lock as its record comes, and only the commit releases it.

**Not tried.** Holding the lock's record until its commit has arrived, and naming the table in the status.

**Test.** `test_lock_of_a_plant_that_is_gone.py`, which is expected to fail.
