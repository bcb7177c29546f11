# A patch overwrote the database before its WAL was here

**Found by** a model-run test of base copies. A mirror died as it began to patch, and the log went round the spools. It never opened again.

**Cause.** It asked only whether a receiver held the WAL at that moment.

**Fix.** A `Follower` in `building/` fetches that WAL, checks it and syncs it before the standby is stopped. That alone would have left the mirror closed, since a first database that meets a gap is given up unopened.
So the workshop notes that its files were in service, and such a database opens and halts like any other.
The first try still failed: the opening rule could not tell that the patched branch comes after what was shown. The machine's memory now moves on to the patch's end, unless it has shown anything since.
After a reboot as well as a second gap, the mirror needs `pgdiode open` or another reseed.

**Cost.** Disk room for the packed WAL of the time that the plant was read, and the time to fetch it while the mirror still answers.

**Test.** `test_a_mirror_that_dies_in_a_patch_comes_back_with_a_database`.
