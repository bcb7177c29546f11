# What the sender cannot see

## The problem

Two kinds of revocation reached no report. A password that was changed in lost WAL worked until the reseed. In a database that the sender may not enter, only `pg_shdepend` showed, which misses
a `REVOKE` from `PUBLIC`, row security and every drop. Both need a new grant on the plant, and the cure had to cost a plant that lacks it as little as possible.

## Passwords

| Option | Outcome |
|---|---|
| Let the sender read the hashes | It would hold every role's verifier, for one bit of news |
| Name the altered roles from the commits that the sender reads | It reads no lost WAL, and none that waits in the slot |
| The statistics' count of updates to `pg_authid` | It needs no grant, but names no role, and a crash resets it |
| `xmin`, under a grant on that column | Chosen. It survives freezing and `VACUUM FULL` |

`xmin` also changes with a renewal, which [must end no audit](renewals-ahead-of-replay.md). So it counts only where the mirror has not read the WAL. Its entry keeps the position at which it was first seen, or each repeat would
put an old renewal beyond the WAL that has been read. That position is taken after the query, unlike the others: the WAL up to a position from before it may lack the change, and would then clear the role.

Without the grant, we could have refused everybody whenever WAL is missing. But each bulk load and each cut would then close the mirrors of a plant that has merely upgraded. Only a gap, which never heals, closes them.

## A database that the sender may not enter

The first plan was never to serve it. But a mirror that keeps up has all revocations by replay, so that would close more than it must, and would do so on the day of the upgrade.
The sender now says that it cannot see the database, with a position like any other entry, and the database is closed while replay is short of that. Mirrors still compare the outlines that a sender of 0.5.1 gives.
