# A run that ends in the padding after a switch (not shown)

**Found by** model reasoning about forks (K57): with `pg_wal` gone and `minRecoveryPoint` at a segment's end, a mirror assumes that it has replayed the whole segment, and may halt or rebuild where it need not.

**What the code does now.** `EndOfStandby` no longer reads segments. It takes the later of what the standby was given in this boot, and `minRecoveryPoint` less 7 bytes. So the case needs no lost `pg_wal`, only a restart.
It still needs the last replayed record to be a switch, and the history to leave that run inside the padding behind it.

**Outcome.** It did not show on real processes, so it has no test and no fix. On PostgreSQL 15 with segments of 256 MB, the sender was killed in the padding and lost its disk.
The mirror had replayed the switch, and was stopped with `minRecoveryPoint` at the segment's end. It then followed the new run from its own database, once after a failover and once without.
Pausing the plant's WAL sender in the padding does not get there: the switch is then not shipped.
The bound cannot simply be lowered: that once let a mirror replay a fork inside the segment onto old files, which `test_pg_forks.py` guards against.
