# Health is found by asking as a reader

## The problem

With a database that defaults to `serializable`, a frozen postmaster or an extension's version that the mirror lacks, a mirror said
`live` and passed `/health/fresh`. Its own session is a superuser's, is old, and overrides the plant's settings, so it saw none of it.
The other way round, an extension in a database that nobody read closed the whole mirror.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| A check for each cause | The list has no end: libraries, login triggers, limits |
| Log in over TCP as a reader | The mirror has no reader's password |
| A superuser's session with `SET ROLE` | It gets neither the role's settings nor its limits |
| Log in as the reader over the private socket | It meets all but the password, which is read from the catalog |

A trial takes a connection, so one is not repeated while it would take the last of a role's or a database's own limit.

Readers whose role or database defaults to `serializable` cannot simply be answered: those settings outrank every file of ours, and only
the client outranks them. They are not refused either, since a client that asks for another level works.

## One database of several

If any answering database made a mirror healthy, an empty `postgres` would hide a broken `historian`. If every one had to answer, a
database that nobody reads would take all mirrors off the balancer. So only those with a grant to a reader count, and one broken among
several costs `live` but not readiness. The strict port is then lost for the sound database too.
That was a mistake, and [a simpler rule](whose-trouble-it-is.md) replaced it.

## Measured

PostgreSQL 15, on a shared 32-core machine at a load average of about 40. With 400 readers that each had a setting of their own, 400
idle sessions, 6 clients reconnecting and 30 reloads of the plant, all 624 samples of the state were `live` and none of 4,526 logins
failed. An idle mirror with its standby used 6.3% of a core over 20 s, against 3.5% for 0.1.0 run beside it. That includes the
release's other changes.

## Wrong guesses

- The tests first gave the plant a copy of PostgreSQL with an extra extension. conda-forge's builds did not find their files from a new
  place, so the tests edit `pg_extension` instead.
