# Running a hub

## The problem

[The wrapper](a-wrapper-for-all-historians.md) needs a PostgreSQL whose roles, servers, mappings, foreign tables and shared views are right. Several hubs must answer alike,
a person who was shut out must stay out, and one mistake in a file must not take the only address of all historians down.

## Choices

These were chosen by argument and by PostgreSQL's source, and the losers were not built, except where a figure is given.

| Matter | Chosen | Rejected, and why |
|---|---|---|
| The cluster | `initdb` at every start | Keeping it needs migrations of our SQL, `pg_upgrade`, `fsync`, and a rule for whatever somebody left there. Only what the plants' catalogs said is kept, in a file |
| A reload | The server's files are written, and checked through `pg_file_settings` and `pg_hba_file_rules` before any `SIGHUP`. Then one transaction applies the differences | Dropping and making everything again would close each session's connections to all mirrors |
| Removing a person | The role is renamed, and loses its login and memberships | `DROP ROLE` fails while the person has a temporary table, so they could block their own removal |
| Ending sessions | A sweep at every look, for a minute after a new password | A single sweep misses a login that has read the old verifier and is not yet in `pg_stat_activity` |
| Which mapping wins | The first in the file, as in `pg_hba.conf`. Each mapping is a numbered group | The wrapper's own order is by the groups' names, so renaming a group would change rights. A mapping for each person would be up to 400,000 rows for 2,000 people, and each session reads them all |
| Directory groups | The hub lists the members, and makes their roles | PostgreSQL checks an LDAP password, but knows no groups, and needs the role to exist |
| The directory's password | In a file that `pg_hba.conf` includes with `@` | PostgreSQL logs the whole line that a failed login matched |
| SQL files | One role owns all that they make, and `DROP OWNED` clears it. The role has no mapping | As a superuser, a materialized view would hand one role's rows to everybody, and a file could make an account that no reload removes |
| A file that a plant's change breaks | It is left out, with a warning | Rolling back would stop the hub from following any plant |
| A name that a file and a plant both use | The plant's table wins | If the older one won, a hub that had restarted would answer differently from its twin |
| A reader's lock in the way of a change | An idle transaction is ended after 5 s, and a running query after 5 minutes | Waiting has no end, since psycopg and ODBC leave a transaction open by default. Ending every query would let a new column kill a long report |
| A frozen historian | A probe that only connects finds it, and the look leaves it out | Asking it costs 2.7 s for each of its mirrors at every look, and every other plant's DDL waits for that |

## Wrong guesses

- **The digest of a catalog was first kept by the supervisor**, and taken just before the tables were read. A column that came and went around that read would have stayed on the hub for good,
  since the digest was the same again. Now one statement gives both, and they are stored together. That removed code.
- **A reload first read only new historians' catalogs.** So a view on a table that a plant had made a second earlier was refused as a mistake. Two tests met that at once.
  A reload that changes an SQL file now looks at the plants first.
- **Making 2,000 roles took 7 s of CPU**, which looked quadratic. It is linear: 500 took 1.8 s, and 1,500 more took 5.1 s. PostgreSQL tests each verifier against the empty password,
  at 4,096 rounds of SHA-256. Writing to `pg_authid` would avoid that, but so many people belong in a directory. Removing one of the 2,000 takes 0.2 s.
- **People and tables were first changed in one transaction at each look.** Somebody whose long query held up a plant's change then also held up their own removal from a directory group,
  for up to 5 minutes. People now go first, in a transaction of their own.
