# A reseed outlived its gap, and replaced the database at a later fork

**Found by** a model-run test of the operator's tools. A mirror halted at a gap, `reseed` waited for a copy, and an import healed the gap. When the plant was later restored from a backup, the fork's copy replaced the database, with the rows that only the mirror had.

**Cause.** Only `reseed --all` and `at_a_gap` marked their reseed as one for the gap.

**Fix.** Any reseed that is ordered at a gap is marked so. It ends when the mirror is live, or meets another history.

**Cost.** If a gap turns out to be a fork, the operator must order again.

**Not covered.** A reseed that is ordered while the mirror is not halted at a gap was [fixed later](a-new-database-passed-a-gap-unasked.md).

**Test.** `test_reseed_left_pending.py`.
