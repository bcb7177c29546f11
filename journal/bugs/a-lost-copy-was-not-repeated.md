# A lost copy was not repeated

**Found by** a model-run test of the link. A historian's mirror had no database 700 s after its first copy was lost.

**Causes.** Another historian's copy waited for the WAL of a dead primary, and kept the turn that repeats need. And a copy in the spool counted as repairable after its WAL had been evicted.

**Fix.** The turn is a lease, of ten minutes for the checkpoint and then one minute from each piece. A copy is repairable only while the spool holds the start of its WAL.

**Cost.** Two unasked copies can share the link if one stalls and goes on.

**Tests.** The last two of `test_copies_that_are_owed.py`, and `copy_turns_test.cc`.
