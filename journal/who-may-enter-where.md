# Who may enter where, and from when

## The problem

A mirror wrote `hostssl all` for each reader, so a reader entered databases that the plant's `pg_hba.conf` denies it.
And a role's end was known only once it was replayed, which the role's own transaction could prevent on an audit mirror.
`test_pg_admission.py` shows both on 0.1.0.

## Which databases

`pg_shdepend` lists every owner and grantee in every database, and any session can read it. It leaves out `PUBLIC` and the
predefined roles, which is the rule that we wanted. Default privileges count: they are a grant by name, and through `template1`
they are how a plant says "every new database".

## A grant counts as soon as it is visible

`pg_hba.conf` can follow a commit only after replay, and a client that sees the commit and logs in at once would lose that race.
On 0.1.0 a new database could be entered at once, so that would have been a step back.

| Option | Outcome |
|---|---|
| Open the database before the commit, and close it if no grant came | Not built. Each table made in a closed database would open it for a moment |
| Decode the new rows of `pg_shdepend` from the WAL | Not built. The row may be only in a page image, compressed in one of three ways |
| Stop the postmaster from just before the commit until the file is written | Chosen. Connections wait in the kernel, and a watchdog ends the pause if we die |

Only commits that touch `pg_shdepend` in a database that some reader cannot enter, or roles or databases, are held. Three sessions
that made and dropped temporary tables for 12 s, on a lossless link and a busy 32-core virtual machine, one run each. The machine was
less busy for the runs of today's build:

| Where | Build | Commits/s | p99 lag | Slowest login |
|---|---|---|---|---|
| An open database | 0.1.0 | 885 | 64 ms | 51 ms |
| An open database | Now | 3,184 | 33 ms | 19 ms |
| A closed database | 0.1.0 | 1,313 | 36 ms | 34 ms |
| A closed database | First version | 1,641 | 252 ms | 255 ms |
| A closed database | Now | 3,431 | 75 ms | 17 ms |

The 255 ms was the pause's own limit. A commit shared its piece of WAL with the next transaction's locks, which waited for the
thread that was waiting for the commit. Such a piece is now cut in two.

The mirror once waited for itself in such a pause. While replay lags, it logs in to compare its catalogs with the sender's report, and the stopped postmaster accepted nobody until the watchdog
woke it after 500 ms. `pg_hba.conf` was out of date by then, and the long pause had used up the share of the next ones. That comparison now follows the pause.

The pause has limits of time, so on a machine that is far overloaded a login can still be refused for a moment after its grant is visible. Its test is therefore marked `timed`.

## Revocation ahead of replay

| Option | Outcome |
|---|---|
| End every audit in the way of a commit that changes roles | Not built. Each new account would end them all |
| Look into the WAL that the mirror holds | Not built. That is 1.3 GB, or 26 s at peak, and nothing after a gap |
| Read on from the receivers while replay stands still | Chosen. A signature is proof enough, since what is found can only lock out |

A commit names the roles that it changes, but a `GRANT` and a `REVOKE` look alike in it. A `REVOKE` also deletes a row of `pg_shdepend`,
and the standby, being behind, can still tell whose row lies at that place. Dropping a table deletes such rows too, so commits that
touch `pg_depend` are left out. We forgot that `DROP DATABASE` does the same without `pg_depend`: it locked out every reader in the
tests of another subject. A revocation that was mixed with other changes of the schema therefore waited for replay. [Reports](rights-by-report.md) replaced this rule.

## A neighbour's socket

Mirrors share a user, and a filter of system calls cannot read a socket's path. But libpq passes the whole `sockaddr_un` for a path, and a
shorter length for an abstract name (`getaddrinfo_unix()`, in 14 and 18). So the filter denies that length, and the one socket that a
standby needs became an abstract one, which checks its peer's user and working directory.
