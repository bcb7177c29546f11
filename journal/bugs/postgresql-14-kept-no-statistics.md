# PostgreSQL 14 kept no statistics on an older kernel

**Found by** model reading of the manual's limits (K61).

**It showed** on a kernel before 6.7, such as Debian 12's. `pg_stat_database` and its like were empty, and each query of them took 10 s.

**Cause.** Without Landlock's rules for the network, the sandbox refuses `connect()` by the length of its address. PostgreSQL 14 connects a datagram socket to itself for its collector.

**Fix.** The library in the standby gives that one address at another length. Such a socket reaches nobody else.

**Cost.** None.

**Test.** `GateTest.StatisticsAreKeptOnAKernelWithoutLandlock`, which failed on 14.
