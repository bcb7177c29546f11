# Whatever took bytes from a page in doubt

**The problem.** A doubt was tied to a path, while the bytes moved on. Two tests showed it. A session that had cached `shut` from a forged page of `pg_enum` went on saying so for `open`.
And a table counted 999 rows for 1,000 once the plant had copied or moved its database.

## Sessions

| Option | Verdict |
|---|---|
| Restart the standby | It ends every session in every database. The mirror cannot tell a rewritten catalog's file from a table's, and replay can bring the page into the buffers again |
| Reset the session's caches | A session also keeps what it read at login, such as its role's settings, and what languages and extensions have cached |
| End a session whose first command came before the doubt | Tried first. A login reads catalogs before that command, so a login that was held up gave `shut`. It also missed a session that began while the page was still in the buffers, and one that slept until the WAL had replaced the page |
| **End a session that was forked before the page had left the buffers** | Chosen. It costs one counter for each withheld MiB, and one load at each fork |

The last rule ends a session for nothing if a witness then clears the page. The standby cannot tell that from a page that the WAL has replaced, and a reconnection is cheap.

A relcache init file would pass a session's rows on to later sessions. Removing the files at the doubt leaves a race with a login that is about to write one.
So a start that has withheld a page reads and writes none, which costs each login about 3 ms by [an earlier measurement](older-files-that-passed.md).

## Copies of a database

| Option | Verdict |
|---|---|
| Hold replay until the doubt ends | With two mirrors, both would stand still until the next base copy |
| Spoil the copy's checksum, or give the database up | Both of two mirrors would rebuild at once, the sound one too |
| Know the page by its bytes | A move takes the original away, and with it the dispute that could end the doubt |
| Hold the record until the proof has copied its disputes | The proof works only on an open database, and a start replays such a record before it opens. By the code, that is a deadlock |
| **Hold the record until the standby's own list has the copies** | Chosen. The list is saved before replay gets the record. The proof later finds pages in it that it did not put there, and gives them the original's witnesses |

Nothing waits unless a page is withheld. The manifest already decodes the record, so the list takes both directories from there. A first version parsed the record again in the WAL filter.
The ledger now finds a withheld page by its path, since the copy's file does not exist yet.

A copy that was made before the doubt has the same bytes. So a new doubt has the same piece compared in each other database that has a file of that name.
