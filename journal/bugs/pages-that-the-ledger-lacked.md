# Damage was served from pages that the ledger did not know

**Found by** a model-run reading of the manual's exceptions. None had a test.

| Case | How it showed | Fix |
|---|---|---|
| A visibility map that this start has not written | Another map in its place gave 8 rows for 7 | Each start has every map checked, before index-only scans trust any. The ledger keeps a tag of each page as it was first read |
| A database that replay has copied | A zeroed page or a shortened file left rows out | Replay copies with `read` and `write`, which the library did not see. It now notes what is written, and checks what is read |
| `pg_xact` and tables just after a start | With the mirror's thread for checks held up, a lost commit was served | Readers wait for the first round of checks |
| A segment of a log that could not be read at the start | It was never put into the ledger, so later damage was served | Each review tries it again |

No rule gives a new verdict of damage. A map that is refused reads as empty, and costs a restart of the standby.

**Not chosen.**

| Option | Why not |
|---|---|
| Read the maps before the standby starts | With a cold disk and many tables, the mirror would be down for a seek each |
| Give a map's page the tag of its LSN | Clearing a bit does not move that |
| Stay closed until the ledger is complete, whatever fails | A file that cannot be read, or WAL that does not come back, would then close a mirror that can serve. So a round that fails also lets readers in, with its warning |

**Cost.** Each start reads all maps once, 32 MB for each TB, and index-only scans visit the table for up to one review longer. Opening waits until the mirror has followed the WAL that it holds. Neither is measured.

**Left.** Old segments of `pg_multixact` and `pg_commit_ts` are checked after the mirror opens, for 8 s a GB. The manifest has only a CRC of each, so a page cannot be checked alone.
Waiting for them would keep every mirror of an old plant closed for minutes at each start, and failing reads of them would fail sound queries for as long. A cure needs a hash of each page in the manifest, which is a new format.

**Tests.** `test_checks_before_first_use.py`. What was left here [has been closed since](../checks-before-first-use.md).
