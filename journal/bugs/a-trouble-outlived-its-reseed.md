# A trouble outlived its reseed

**Found by** a model-run test that recorded clients' requests under faults.

**How it showed.** After `pgdiode reseed --cancel`, a live mirror went on saying that a new database had been given up, and `pgdiode status` exited 3.

**Cause.** Only a switch to a new database cleared that trouble.

**Fix.** It is cleared whenever no new database is wanted.

**Cost.** None.

**Test.** `tests/e2e/pages/test_upkeep_goes_on.py`.
