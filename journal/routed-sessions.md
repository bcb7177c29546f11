# Routed sessions

## The problem

A person with a corporate account had two ways to one historian, and neither was a real session.

- The hub's tables have no keys, none of the plant's functions or types, no `REPEATABLE READ` and no `pg_dump`.
- PgBouncer passes no login settings on. It turns them into a `SET`, and remembers what its first server reported. We had 170 lines in the extension that recognised its `SET`s by their spelling,
  and a program that made it forget. Each release found another hole: two were known issues, and PgBouncer 1.26 opened two more by also remembering `search_path`.
  The mirror saw only one shared name, so it could neither log nor remove a person.

Now the hub logs the person in, and relays the session. The imitation is deleted, and PgBouncer behaves as it does before any server.

## Choices

The losers were not built, except for a prototype where that is said.

| Matter | Chosen | Rejected, and why |
|---|---|---|
| Who relays | The hub's own backend, after PostgreSQL's login | A front process would need its own TLS, SCRAM, LDAP, Kerberos, certificates and revocation. It would need far less memory for each session |
| The backend's database | An empty one named `@`, which is `template0` renamed | `InitPostgres()` holds the address of the client's name before any hook runs, and that buffer may have only 8 bytes. The prototype renamed the hub's own database to one letter, which changes `current_database()` for everybody. A database for each historian costs 8 MB, and cannot cover names with a time |
| Where it reads its grant | Settings of the role and of that database, which are in a shared catalog | The servers and mappings are in the hub's own database, which it cannot read. A copy in the other database, or a file, could not change in the transaction that changes the roles |
| Ending a route | The session shows what it was given, and the supervisor compares that with the configuration at each look | Ending all of a person's sessions at any change would drop every route when one historian is removed. A poll in each relay would wake 2,000 processes for nothing |
| The mirror's state | The mirror reports it as parameters of the login | The prototype ran `SHOW`. That is a statement in the person's session and log, under their options, and on an audit mirror it can wait |
| No mirror is `live` | The freshest, with a warning, as the ordinary port gives | The prototype refused. But a session that began live goes stale anyway, so only the strict route can promise anything |
| Which mirror | An order for each person and address | At random, the workers of `pg_dump --jobs` miss their leader's snapshot |
| The names | `north.audit`, since a historian's name has no dot | `north_audit` can be a historian's own name. A slash breaks JDBC's URL, and a colon `.pgpass` |
| A hub that logs statements | It tells the mirror to log that session's | The relay would have to parse the protocol, and to repeat what the mirror's log already does for parameters and portals |
| People's settings | Any that a reader may `SET`, as the server judges | A list in the configuration's parser would find mistakes sooner, but every new switch would have to join it |

## Traps

- A mirror took every hub's session for a scan. So a write got HV000 in place of 25006, and a new policy failed a `REPEATABLE READ` transaction that the plant would have let go on. The login now names its kind.
- An `ERROR` in the relay would jump to PostgreSQL's main loop, which would then run the client's SQL on the hub. Every error of a routed process is therefore fatal.
- The hub's own last words must not land within one of the mirror's messages, so the relay follows their lengths.
- `PQcancel()` has no time limit before libpq 17, and ignores signals. A frozen mirror would have made a session that no removal could end, so a timer ends the process after 10 s.
- PostgreSQL cuts a database's name to 63 bytes in silence, which could have cut off `.strict`. A name of that length is refused.

## Figures

PostgreSQL 15, over loopback with TLS, on 32 cores that other work kept at a load of 50 to 115. Direct and routed runs took turns, in two labs.

| Case | Direct | Routed | Target |
|---|---|---|---|
| A row by its key: the median of 3,000, in six rounds | 0.12 to 0.17 ms | 0.07 to 0.11 ms more | 0.3 ms more |
| The same, at the 99th percentile | 0.2 to 1.4 ms | 0.3 to 4.0 ms | |
| `COPY` of 3 million short rows to psql, ten times | 2.1 to 3.6 s | 87% of that speed at the median, and 70% to 103% | 90% |
| `COPY` of 800 MB of long rows, ten times | 2.5 to 3.6 s | 97% at the median, and 78% to 106% | 90% |
| A login by password | 22 ms | 35 to 38 ms | |

So the short rows miss their target by a little here. The relay is a third process that must find a core, and the spread between runs is wider than the miss. An idle machine has yet to be measured.

2,000 sessions on one hub and one mirror all answered, once `postgres.max_connections` was raised on both. They took 3.0 GB on the hub and 0.4 GB of page tables, which is 1.7 MB each, and 3.2 GB on the mirror.
Idle, all the relays together used under 0.5% of a core. A reload took 0.5 s, and one that took `direct` away had ended them all after 2.2 s.

A first run seemed to leave some relays alive. It had looked for their process IDs, which the busy machine had given to other processes.

## An independent trial

A reader found no way to another role, database or historian, or to another person's query, by 30 startup options, by SQL, after a removal or with a frozen supervisor.
A cancel that meets a frozen mirror ends the session after 10 s, with no message.

A person's wrong setting stopped the hub's start. A start now leaves it out and warns, as it does with an SQL file, and a reload refuses only a new mistake.
The route's two parsers moved to `mirror_replies.h`, where 325,000 runs of a fuzzer found nothing.
