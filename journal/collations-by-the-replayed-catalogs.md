# Judging collations by the replayed catalogs

## The problem

The sender lists the collations that the plant uses, and a mirror refuses a database that it would sort differently. Once a locked catalog no longer made mirrors `stale`, that list could stand still
while they said `live`. With `pg_tablespace` locked for 30 s, a new extension in another database was not surveyed until the lock ended.

## The options

| Option | Outcome |
|---|---|
| Go `stale` again while the survey is blocked and catalogs have changed | Not built. Any `ANALYZE` during a `VACUUM FULL` of a catalog would bring the false alarm back, on all mirrors at once |
| Compare with the version that the plant recorded in `pg_collation` | Not enough alone. After an update of the plant's C library, that version is old until somebody refreshes it, so a matching mirror would be refused |
| **The sender reports its libraries' versions ahead of any use, and the mirror reads which collations are in use** | Kept. It costs two queries in each inspection of a database. The recorded version counts only for a provider of which the plant reports none |

## What else it showed

The check for a database that the sender cannot enter had used only ICU's root order. Orders that adjust it carry a further number, here 153.120.42 against 153.120, so the sender now reports one of each.
