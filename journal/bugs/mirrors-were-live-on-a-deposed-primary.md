# Mirrors were live on a deposed primary

**Found by** a model-run test of failovers. A sender that started after a failover took the old primary, which had booted again. A running sender stayed on an old primary that was never stopped. In both cases the mirror was `live` without the plant's commits.

**Cause.** The sender took the first listed server that accepted writes, and looked at no other while the stream lasted. Its own heartbeat kept that server fresh. `check`, `disclose` and `prepare` also took the first.

**Fix.** `PrimaryFinder` asks every listed address at each connection, and again while the stream lasts. Of several servers that take writes, `DropDeposed` leaves one out only on proof. If two remain, beacons stop vouching and the status names both. The sender then goes on shipping if only one continues its log, so that a drill cannot overflow the slot. The commands use the same judge.

**Wrong guesses.** "The newest timeline wins" follows a standby that was promoted for a drill. So does "the newest that has all that was shipped", if the sender was down or behind. What tells a failover apart is the old primary's own WAL: a shutdown or a crash, and no commit. And with no memory of the doubt, a restart of the plant during a drill would look like a failover.

**Cost.** A login on each other host every 2 s, and on the primary every 10 s. A silent host delays a first connection by 6 s. Mirrors are `stale` during a drill, and for 15 s after it.

**Left.** Mirrors stay `live` until the next look: about 2 s after a promotion, 8 s if a third host is silent, and 12 s behind one address. A drill of the synchronous standby, or one during which the plant is down for 15 s, has every sign of a failover.

**Tests.** `test_which_server_is_the_plant.py` and `find_primary_test.cc`.
