# Readers who lost nothing were shut out

**Found by** model-run tests of migrations, and by reading the journal (K28).

| What ended sessions | Cause | Fix |
|---|---|---|
| A higher connection limit; a new role that was granted in the same transaction | A commit names the roles that it changes, but not how, so each might become a superuser | Replay stands right before the commit, so the standby has the new rows. The mirror's own statement reads them with `SnapshotAny`, through `preload/every_version.cc`. A role is spared only if every such version is harmless |
| A policy that was made again in the same words, after a table that it reads had gained a column | Its stored form lists that table's columns | The report adds a hash without those lists. The old hash stays, since a 0.3.0 node on either side would take a new one for a lost policy |
| A table that the first superuser dropped, in a database closed to the sender | `pg_shdepend` shows that just as a revocation | The commit invalidates the rows of all six system columns, which no `REVOKE` or `TRUNCATE` does. The lookout notes that |

**Guessed wrongly.** The first fix alone failed in two of three runs. Just after a start the lookout was still reading ahead, and counted the commit before the gate had judged it. It now leaves an altered role to replay for 3 s,
unless replay has already stood still that long or the mirror is starting. The gate also took a finding that replay had just passed for one that was ahead.

**Cost.** Two queries of `pg_authid` for each commit that changes roles. Where replay lags but moves, a new password counts up to 3 s later.

**Open.** While replay stands still, any `ALTER ROLE` shuts the role out, since the standby lacks the row. A dropped view or function in a closed database counts as revoked. So does a policy with a join that is made again after a new column.

**Tests.** `tests/e2e/rights/test_migrations_that_take_no_right.py`, two in `test_rights_acted_on_late.py`, `LookoutTest`, `LossesTest`. `GateTest.AReaderMadePowerfulGainsNothing` holds the other side.
