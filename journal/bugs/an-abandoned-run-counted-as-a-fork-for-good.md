# An abandoned run counted as a fork for good

**Found by** a model-run record of clients under faults. After a restore, a reseed and one short cut, `at_a_gap = "reseed"` did nothing at a later gap. An order that was given at such a gap crossed a second restore, and the mirror lost a row that only it had.

**Cause.** At the cut, the mirror tried the abandoned run, which contradicted its WAL. From then on it took every gap for a fork, and gave an order for a gap leave to pass a fork.

**Fix.** Such a run stops counting once the plant is known to have the mirror's history.

**Cost.** None.

**Test.** `test_abandoned_history_at_the_receivers.py`.
