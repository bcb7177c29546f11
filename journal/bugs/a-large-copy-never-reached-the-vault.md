# A large base copy never reached the vault

**Found by** a model-run reading of the documented limits.

**How it showed.** A copy of 96 MB passed through a spool of 64 MB and built a mirror. The vault had no signed copy, and so could not rebuild the plant.

**Cause.** The vault fetched a copy only once the receivers held all of it.

**Fix.** The mirror collects the frames of an arriving copy in `inbox.part` in the vault, sealed, and stores the copy from there. It removes them as soon as the receivers hold the copy whole.

**Cost.** Each copy is fetched and written once more while it arrives. One that no receiver holds whole needs twice its size for a while. Collecting ends when it has taken half of the vault's room.

**Limits and rejected ideas.** Writing straight into a period fails for the first copy, which arrives before any period. A copy that the sender resumed is still stored only if the receivers hold it whole.

**Fixed later.** A mirror emptied the inbox as it started. Now it goes on from the last finished file. The test of that had stopped working, because it gave the receiver a quota that is now refused.

**Test.** `test_copy_larger_than_the_spool.py` and `test_restart_during_a_large_copy.py` in `tests/e2e/past`.
