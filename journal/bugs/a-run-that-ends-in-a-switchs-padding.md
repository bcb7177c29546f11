# A run that ends in the padding after a switch (not shown)

**Found by** model reasoning about forks (K57): with `pg_wal` gone and `minRecoveryPoint` at a segment's end, a mirror assumes that it has replayed the whole segment, and may halt or rebuild where it need not.

**What the code does now.** `EndOfStandby` no longer reads segments. It takes the later of what the standby was given in this boot, and `minRecoveryPoint` less 7 bytes. So the case needs no lost `pg_wal`, only a restart.
It still needs the last replayed record to be a switch, and the history to leave that run inside the padding behind it.

**Outcome.** This is from reading alone. It was not tried on real processes, so it has no test and no fix.
The bound cannot simply be lowered: that once let a mirror replay a fork inside the segment onto old files, which `test_pg_forks.py` guards against.
