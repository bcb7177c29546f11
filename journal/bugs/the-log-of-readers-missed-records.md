# The log of readers missed records

**Found by** model-run tests of rights and of a mirror's faults.

| What showed | Cause | Fix |
|---|---|---|
| The only record of a statement that the protocol prepared and SQL ran was `EXECUTE q` | A Parse message is never logged | Each `EXECUTE`, also under `EXPLAIN` or in a function, adds a record `prepared`. So does a Bind to a named portal, which `FETCH` can run. A bound command such as `CALL` starts no executor, and was missed at first. It is recorded as it runs |
| Logins on a full disk had no records after a restart | They waited in the postmaster's memory | They wait in `log-backlog` in the `data_dir`, synced before the login goes on. It outlives a rebuild, and a hub's new cluster |

**Cost.** The file reserves 1 MB. If its disk is full too, logins fail after about 4,000, in place of 70,000. A server of the past has no such file, and refuses logins while its log is full.
A crash as the backlog is written out can repeat one record.

**Tests.** `test_records_for_auditors.py`.
