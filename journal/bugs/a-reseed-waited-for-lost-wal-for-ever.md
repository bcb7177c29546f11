# A reseed waited for lost WAL for ever

**Found by** the simulator's seed 310041683, and repeated on real servers by a model-run test of the link.

**Cause.** A database fetches WAL that its disk has lost only from the run that it came from. If the receivers had it only in another run, a new database stayed `repairing`, and only a halted one was given up.

**Fix.** A database that no reader depends on halts once all receivers have answered for 15 s without giving that WAL, or after ten minutes if one is silent. Another is then built.

**Cost.** It is also built again if the sender's repair would have brought the WAL later.

**Test.** `test_reseed_that_loses_wal.py`.
