# The mirror's own login waited for a catalog

**Found by** a rerun of the script for [the mirror that waited for its own standby](the-mirror-waited-for-its-own-standby.md), and in the same hour by a model-run test of recorded histories.
CI had not seen it, since the test of that fix takes minutes and runs only with `--full`.

**It showed** as 5 s of lag after about one `VACUUM FULL` or `REINDEX SYSTEM` in ten, with no fault. With a backlog and a new grant, the stalls came in a row, all sessions ended, and a live mirror said `halted`.

**Cause.** The thread that lets held records go also logs in to each database, to look at its functions and rights. A login heeds no `lock_timeout`, so it waited 5 s for a catalog
whose commit lay behind the held record. Its failure counted as a slow server, and after 10 s as a loss of all rights.

**Fix.** A login of that thread is given up after 100 ms of waiting for a lock, as its queries are, and counts as a lock in the way. The title of its process shows the wait.
No other login to that database begins while it still waits in the server.

The first version gave up only while a record was held. That cured the stall, but a long lock would still have ended all sessions.

**Cost.** While replay has a catalog locked, each such login looks through the machine's processes.

**A wrong guess.** We took it that a database whose name has characters outside ASCII has another title, and listed that as a known issue. PostgreSQL 14, 15 and 18 put the name there unchanged.
`test_nor_does_it_in_a_database_whose_name_is_not_ascii` passes, and fails if the title is not matched.

**Tests.** `test_own_logins_behind_a_catalog_lock.py` and `test_vacuum_full_does_not_stall_live_mirrors`.
