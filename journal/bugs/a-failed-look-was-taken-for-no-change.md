# A failed look was taken for no change

**Found by** model-run tests of shortages and of clients. A revoked reader went on reading in four ways.

| When | Cause | Fix |
|---|---|---|
| The disk was full | `pg_hba.conf` could not be written, and sessions were ended only after that | It is [in memory](live-was-an-order-that-could-be-lost.md). Sessions are ended even if the reload fails, and the gate is tended even if another chore has |
| The mirror had no descriptors for 3 s | A `/proc` that could not be read was "no processes" | `ServerProcesses` fails. Whoever the server lists as refused is ended, and the sweep stays owed |
| An outage had healed behind an audit | The lookout jumped a hole for good, and then waited for the next segment | It keeps the ranges that it has read, and reads all others that any receiver has. It begins at any page |
| A mirror restarted at a gap | Findings were in memory, and the gate opened before the next look | The gate opens after the lookout has read what the receivers have. Findings are also kept in `db-N/revocations`, for when none answers |

If the standby's own rights in a database cannot be read for 10 s, other than for a lock, all its readers count as having lost one.

**Not cured.** A password that was changed in WAL that is lost for good. The sender may not read `pg_authid`, and `pg_roles` shows no trace of the change. Refusing everybody would close every mirror
at every gap, so the status warns. Its test is expected to fail.

**Cost.** A mirror that starts far behind its receivers reads that WAL once before it opens, and waits 5 s for each receiver that hangs. 8 MB are read again on each side of a repaired hole.

**Tests.** `LookoutTest`, `ServerProcessesTest`, and `tests/e2e/rights/test_revocations.py`.
