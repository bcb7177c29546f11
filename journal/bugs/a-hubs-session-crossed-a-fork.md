# A hub's session crossed a fork

**Found by** a model-run test of the hub's answers.

**It showed** when a session counted 200 rows, the plant was restored and its mirror reseeded, and the same session counted 100 with no error.

**Cause.** A session kept only the WAL position that it had seen. The restored plant soon passed it.

**Fix.** A mirror shows which of the sender's runs it has followed, and how far. A run never has two contents, so one that both answers share up to the earlier position proves that the later continues it.
Without that proof, the session ends, as a reseeded mirror's own readers do. An error alone would have left a pool with sessions that always fail.
A timeline proves nothing, since a restore can keep it. The sender's note of a fork is missing if the sender was restored too.

**Cost.** No further round trip. A session also ends if, between two of its queries, the sender restarted and the mirrors were reseeded, though no fork came between. A mirror of 0.5.0 is not checked.

**Test.** `tests/e2e/hub/test_restored_plant.py`.
