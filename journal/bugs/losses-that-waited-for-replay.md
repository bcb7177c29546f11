# Losses that waited for replay

**Found by** reading the journal (K26, K27), and shown by a model-run test of rights.

| What showed | Cause | Fix |
|---|---|---|
| A reader read password hashes for up to 2 s after `GRANT SELECT ON pg_authid TO PUBLIC` | Such a grant changes no `pg_shdepend`, so its commit was not held | Every commit that names a table of passwords is held, and the standby is asked whether an open transaction has replaced its row |
| Behind an audit, a reader kept a tenant that `ALTER ROLE ... SET` had changed | The report had no settings | A new kind of entry lists each login role's custom settings in each database. One that is changed or reset is a loss |
| Behind an audit, a reader kept a large object that had been given away | One with no grants was not reported | All are reported where a database has at most 1,000 |

**Cost.** `ANALYZE` of such a catalog takes one connection to the standby. A reader whose own custom setting changes is shut out behind an audit even if no policy reads it. The last two need an upgraded sender.

**Open.**

- While a catalog is locked the standby is not asked, or every `VACUUM FULL` would end all sessions. A grant to `PUBLIC` at such a moment still takes up to 2 s.
- Among over 1,000 large objects, a new owner waits for replay (until [a later fix](rows-hidden-without-a-revoke.md)). Reporting the most recently written would sort millions of rows at each reading, which delays all other
  revocations, and a mirror behind an audit would keep an entry for each new object. A count for each owner would take a deletion for a loss. Neither was built.
- A setting that is added to a role, or changed for a whole database, is no loss.
- With very many tables the sender still rests 20 times as long as it read, to spare the plant.
- [A password that was changed in lost WAL](a-failed-look-was-taken-for-no-change.md) still works. The only trace that the sender may read is the count of updates to `pg_authid` in `pg_stat_sys_tables`.
  It names no role and is lost in a crash, so it could only shut out every reader. That was not built.

**Tests.** `tests/e2e/bugs/test_rights_acted_on_late.py`. `GateTest.EverydayChangesDisturbNobody` holds the other side.
