# Auditing a commit before replay

## The problem

The gate refuses a reader who can read password hashes, or who can run SQL as a superuser beside an untrusted language. In 0.4.0 it found
two kinds of such grant only by its periodic audit, up to 2 s after replay had made them usable. Their commit records look like those of any
`CREATE FUNCTION` or `VACUUM FULL`.

## The rule

Replay stops right before such a commit, when the transaction's rows are already on the standby. The gate runs the same queries as its
periodic audit, but on the row versions whose `xmin` is in progress. It adds what it finds to what it knew, locks out the roles that gain
something, and then lets the commit go. If it cannot read those rows, it locks out every reader.

This replaced a query that only counted row versions of the password catalogs. Since the gate now knows who gains, a grant to one role no
longer ends all sessions, and `DROP EXTENSION dblink` ends none.

## Which commits are audited

The figures are the lag after 500 `CREATE FUNCTION` commands in commits of their own, on PostgreSQL 15 and a busy machine, twice each.

| Audit | Lag, s |
|---|---|
| None (0.4.0) | 0.03, 0.03 |
| Every commit that writes `pg_proc` or `pg_language` | 11.2, 11.4 |
| Those that write `pg_language`, a watched function or catalog, or `pg_proc` more than once; any function if the plant has an untrusted language | 0.03, 0.03 |

My first guess was that an audit would take 5 ms, and that the simplest rule could stay. It takes 22 ms, because it needs a new session in that
database. So the last rule was chosen. A single write of `pg_proc` can only matter to a function that is already watched, or beside an untrusted
language. An extension that brings a dangerous function writes its row twice, to revoke it from `PUBLIC`.
A plant with an untrusted language still pays the 22 ms for each function. Keeping the session between commits was not tried.

## A rebuild of a password catalog

`VACUUM FULL pg_authid` names that catalog as a grant does, and its lock keeps the audit from logging in. Treating it as a grant would end every
session at each database-wide `VACUUM FULL`. These ways to tell the two apart were rejected by reading:

- Counting the invalidation messages for the catalog's row. The count differs between versions, and a grant adds only one.
- Keeping a session open in each database. `VACUUM FULL pg_statistic` blocks its planner too.
- Making readers wait until the audit has run. On an audit mirror, the next catalog's lock then waits for those readers, and the audit for that lock.

So a commit that drops files while a catalog is locked passes unasked. A transaction can hold both `REINDEX` and a grant, so the standby's
extension also refuses a statement that reads one of those catalogs while its role has the privilege to read a password.

## What an independent check found

- **A function, and then a language.** With no untrusted language, a single `CREATE FUNCTION` passes unaudited, and the periodic audit may be 2 s away.
  A language that came in that time was audited by its own rows alone, so the function's callers kept their sessions. The commit that brings the first
  such language now also has every database's committed rows read. A role that became a superuser in that commit was missed too, as it was looked for first.
- **Versions that nobody will see.** `CREATE FUNCTION ... SECURITY DEFINER` and `REVOKE ... FROM PUBLIC` in one transaction is what PostgreSQL's manual advises.
  The first version of that row is open to `PUBLIC`, and it ended every session. A version is now left out if its transaction has replaced it. Its `xmax` alone
  does not say so, because a row lock sets that too.
- **A plain `VACUUM` that truncates `pg_statistic`** locks and names that catalog and drops no file, so it ended every session. It now passes as `VACUUM FULL` does.
  The exact count that tells `ANALYZE` apart does not work here, since the indexes' counts are updated before the transaction has an ID.
