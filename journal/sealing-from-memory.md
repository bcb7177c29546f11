# Sealing pages from memory

## The problem

Up to 0.5.1, four things were trusted as the disk first gave them.

| What | How we knew |
|---|---|
| Pages that no other machine is asked about got their seal at their first check. For a copy's pages, that was the first scrub, up to 12 hours later | A sequence that was forged under its own checksum before that gave 17 for 70001 for good. A GiST index missed its only row |
| `pg_filenode.map` was checked by the mirror every few seconds, but not as the standby read it. An older version passes PostgreSQL's own CRC | By reading. If replay had written it since the restartpoint, nothing could tell |
| `pg_internal.init` was emptied every 2 s, and used unchecked in between | A changed letter in it renamed a column for each login in that time |
| A database of 0.1.0 had its manifest learned from its disk, and one of 0.2.0 its `pg_filenode.map` | By reading |

An old segment of commit times was also learned afresh, if a transaction from before the base copy committed into it.

## How replay's seals reach the manifest

These were weighed by reading and computing. Only the last was built.

| Option | Verdict |
|---|---|
| Work each page out from the WAL | It needs our own redo for every extension's records |
| Seal every page | The page map would grow by 1 GB for each TB, from 256 MB. Replay after a crash writes a table's page again with the same LSN and other hints. One such page in 65,000 keeps its checksum, and a lost seal would then be a false alarm |
| Take the seals from the marks in shared memory | A restartpoint can end, and the power fail, before the mirror has saved them. The standby of a killed mirror makes its last restartpoint with nobody to take them. Those pages are settled, so no replay writes them again |
| Have the standby wait for the mirror before it writes `pg_control` | A frozen mirror would hold up replay |
| **A log that the standby appends to** | Chosen. It costs 128 bytes and one system call for each such write, and one more sync at a restartpoint |

The log is synced in the shim's `fsync` of any checked file, and not before `pg_control` is written, since replay also writes that whenever it moves `minRecoveryPoint`.
A failed append does not fail the page's write, because a full disk would then stop a replay that needs no room. That is why a seal is keyed by the page's LSN and checksum: a missing seal is no alarm.

## The cache of the catalogs

| Option | Verdict |
|---|---|
| Never use one | 3 ms more for every login |
| A hash for each database in shared memory | It needs a table that any backend may add to, and a hook on `rename` |
| **A trailer with a CRC, the directory and a counter of removals** | Chosen. One counter serves all databases, so a change to one's catalogs costs one login of each other 3 ms |

The mirror no longer empties these files.

## Which databases are built again

A manifest has no field for the release that made it. But 0.1.0 left none, and only 0.2.0 kept small files as a CRC. Both traces are gone once a release from 0.3.0 to 0.5.1 has run the database, except
for the flag of a 0.1.0 database without checksums. Rebuilding every database from before this change would have covered those, at the price of a base copy for every mirror of every site.

A second attempt looked beyond the manifest. It built 0.2.0 from its commit, let 0.5.1 run that mirror, and compared its `data_dir` with that of a mirror which 0.5.1 had built from the same base copy.

| Evidence | Outcome |
|---|---|
| `pgdiode.origin`, `pgdiode.history` and `backup_label.old` | The same in both |
| The logbook | It has the time of each build, in the same words in every release, and never names a release |
| The birth times of files | The page map is younger than the database, but so it is after 0.4.0. A copy of the disk loses those times |
| A comparison of content | Tables and indexes are already compared with siblings and with each base copy. Sequences and GiST pages differ between sound machines, which is why they have seals |
| **`pgdiode/state.conf` in the `pgdata`** | Chosen. 0.1.0 to 0.3.0 wrote it at each start. 0.4.0 moved the state into shared memory, and no release removes the file |

Real mirrors of 0.1.0 and of 0.2.0 were then run by 0.5.1 and by this release. Each built a new database by itself, and its sibling of 0.5.1 did not.
That file also marks a database that 0.3.0 built, which is then built again once for nothing. By the sources of both releases, 0.3.0 writes every file that 0.2.0 does.

### Copies of such a database

One case is left. A sibling's copy does not carry that file, so a database that a release from 0.4.0 to 0.5.1 copied from such a sibling has no mark. A third attempt looked for any other trace in these *heirs*.

It built 0.1.0 and 0.2.0 from their commits, and let each build a mirror of a plant with checksums. Under 0.1.0, one table's file was then put back to an older version, and one commit in `pg_xact` was turned into an abort.
Release 0.5.1 ran that mirror, built a sound one from the same base copy, and copied each to an empty sibling. Those two copies were compared, file by file and entry by entry of their page maps.

| The heir of | Its 1,025 to 1,027 names of files | Its page map's flags and 729 entries |
|---|---|---|
| 0.2.0 | The same, but for when the notes of a proof are first written | All the same |
| 0.1.0 | The same | Beside the damage itself, six entries differed in the position of their file's last write, since a map that is learned from the disk has none for what was written before |
| 0.1.0, after one more write to each table | The same | No table's entry differed but for the damage. Two logs of commits still differed in that position, which moves with each commit |

So nothing that was stored tells an heir of 0.2.0 from a sound copy, and the one trace of 0.1.0 is gone once each file has been written again.
This release then ran the heir of 0.1.0 beside the sound copy, and the plant sent a new base copy. The heir found 2,011 pages the same, stayed `live` with no warning, and gave 500 for a sum of 400, and 0 for a count of 500.

| A rule that needs no trace | Why not |
|---|---|
| Leave it to the comparison with the next base copy | It fails, as above. That comparison judges only pages with the same LSN, and leaves older versions and `pg_xact` to the page map. We had guessed that it would find the first |
| Extend that comparison to LSNs and `pg_xact` | Not built. It would find both of these faults, up to 30 days late, but none in a page that has only a seal, or in hints that a wrong `pg_xact` had set before it was truncated |
| Build again every database that an earlier release copied from a sibling | It is the only complete rule. But each such mirror of every sound site would need room for two databases and a new base copy |

The attempt did end one way to more heirs. An unproven database was replaced from any sibling, and so from its own heir, which lost the site's last mark. It now refuses a sibling that grew from the same base copy, and its status says to reseed that one too.

## Wrong guesses

- That a GiST page with a true LSN is compared. Replay gives a built page its record's LSN, where the plant keeps 1. So all GiST pages get seals.
- That replay's copy of a database could be sealed like its other writes. It reads those bytes from the disk, so the source's seal has to prevail.
- That `pg_filenode.map.tmp` can always stand for the map. A crash can leave one behind, and `CREATE DATABASE` copies it.

## What the trial found

A lab upgraded two mirrors from 0.5.1, and then stopped and killed them ten times under GiST, bloom and BRIN indexes, rewritten catalogs and new databases. No run raised an alarm or rebuilt a database.
But 2 runs of 27 left a standby that did not come back. The one whose log was kept panicked at each start with `could not open critical system index 2662`.

PostgreSQL's replay writes `pg_filenode.map` without advancing `minRecoveryPoint`. After a crash between that record and its commit, the standby is consistent too early, and the first login reads a catalog that has no pages yet.
0.5.1 has the same gap. The shim now advances that point before it writes a map.
