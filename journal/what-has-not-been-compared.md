# What has not been compared

## The problem

A mirror answers with files of its own machine: locales, time zones and extensions' libraries. It compared most of them with the plant's, and used the rest unchecked.
Each case below gave a wrong answer on 0.5.1, in a test that now passes. The rule is that whatever has not been compared fails the queries that depend on it, and no others.

## The cases, and the options for each

| Case | Option | Outcome |
|---|---|---|
| A locale writes money, numbers or months otherwise | Add formats to the digest of collations | That closes the whole database. A plant with the C collation and `lc_monetary = en_US` may have another C library, and few queries show money |
| | Raise the error from `localeconv()` in the shim | PostgreSQL has switched the process's locale by then, and 18 calls other functions |
| | Replace the 16 built-in functions that read formats | Chosen. They are the callers of two functions of PostgreSQL's. A pattern without `L`, `S`, `D`, `G` or `TM` still works |
| An extension is used in the 3 s before the sender has reported it | Refuse every extension until it is reported | Each `CREATE EXTENSION` would fail readers for seconds, on all mirrors |
| | Report every package that the plant could use | About 1 kB for PostgreSQL's own. It misses a package that is installed and created in one go |
| | Both | Chosen. Only that last case waits |
| A collation of another version is used before the mirror has closed its database | Refuse each expression with such a collation | It would stop `ORDER BY x COLLATE ...` on mirrors that serve it today, with no change on the plant |
| | Refuse a table whose columns or indexes have one | Chosen. The database is closed for the same reason within seconds |
| A withheld abbreviation passed for bad input | List a made-up zone, and refuse it as a missing one | `pg_timezone_names` would meet that zone and fail |
| | Name a zone beneath the file `UTC` | Chosen. Nothing else lists that file as a directory |
| The plant's default is `serializable` | Lower it to `repeatable read`, as 0.5.1 did | The reader is not told that it has a weaker level |
| | Close the mirror | Readers who choose a level can be served |
| | Pass it on | Chosen. A stock standby does the same, and the status warns |
| A staging cluster's subscription stops | A setting that names the subscription | Nobody who needs it would have set it |
| | Count every subscription | One that was disabled after a migration would make mirrors `stale` for good |
| | Count those that are enabled, or disable themselves on an error | Chosen, with a setting for a plant whose subscriptions do not matter |

A worker that fails on a row is started again every 5 s, and looks sound for a moment. So a subscription counts as running only once two looks have seen the same process.

## A locale that is edited on the mirror's machine

Each database was inspected once a minute, and each digest was kept for a minute, so an edit was used for about two. The last two options were built.

| Option | Outcome |
|---|---|
| Have the mirror watch the files | Queries would use the edit until it had compared them |
| Only load each locale in the postmaster, so that sessions inherit it | glibc maps the files, so an edit in place reaches every session all the same |
| Refuse a locale whose files have changed, until a restart | An update of the package writes the same bytes again, and would close all mirrors at once |
| Each session takes a stamp of the files, and waits until the mirror has compared that stamp (b51205af) | Readers stalled for up to 2.6 s when a package wrote the same bytes again. While `locale-gen` had removed a locale, the mirror halted and ended its sessions |
| **Load each locale in the postmaster, and put a copy in place of glibc's mapping** | Chosen. No statement looks at a file or waits, and glibc's rules for paths are not repeated here |

A stock postmaster that has opened the archive of locales keeps it in the same way, which is why it needs a restart after a locale is added. glibc also remembers that it did not find a locale.
So the postmaster is given only those that the machine has, and restarts in its turn if it cannot load one that came later. The price is up to 3 MB for each locale, and a restart after a wrong locale has been mended.
A session that is older than the plant's first use of a locale loads it by itself, and ends if its bytes are not the postmaster's.

## A wrong guess

A restore closed a table whose policy reads a column, also if the policy was only made again with other spacing. That looked like a digest that depends on the text.
But the digests are equal, and 0.5.1 closed the table just the same if the policy was never touched. The cause was the rule that [a server of the past](a-server-of-the-past.md#a-row-that-carries-its-own-mark) cannot tell which old values were rights.
