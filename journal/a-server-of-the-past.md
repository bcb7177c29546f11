# A server of the past

## The problem

An auditor wants last Tuesday within seconds, whatever the size of the database. A plain restore writes every file first. In a trial it also let in a user who had since been dropped,
took an old password, refused a new auditor, and showed a table whose grant had been revoked. [The design](../docs/internals/restore.md) reuses the mirror's standby.

## Reading on demand

| Option | Outcome |
|---|---|
| Write the snapshot out | In a prototype at 3 GB, the first answer took 4.1 s, against 2.5 s on demand. It grows with the database |
| Reflinks | 2.7 s, but the snapshot cannot be compressed or sealed |
| The shim unpacks pages itself, as in the prototype | The vault's keys would be inside a process that runs readers' SQL |
| Fill each hole as it is read | Not built. One scan would copy the whole database |
| **pgdiode hands pages over in shared memory** | Chosen. A full scan takes three to four times as long as from plain files in memory |

The prototype took a page of zeros for one that is still in the snapshot. PostgreSQL can write such a page, so there is now a bit for each page.
With 3, 30 and 1,000 GB of made-up files that nobody reads, a server with no WAL to replay answered after 0.30, 0.31 and 0.35 s (medians of three).

A test with a real server still passed when truncations were ignored, because PostgreSQL 15 writes every page by which it extends a file. A seeded test against a model of a plain file does fail.

## Ten times the size

The question was whether real files cost time that made-up ones did not. Two plants got the same load. One also had 15 old copies of the readings with their indexes, as `scripts/bench-past --old-tables 15` makes them.
Restores took turns on one 32-core machine, with their files in memory. The time runs from the command to an ordinary reader's first right answer.
To fit the machine, the plant's files of the old tables were emptied once its base copy had arrived, and pgBackRest was left out.

| Restore | WAL, at 3.3 and 30.6 GB | Seconds at 3.3 GB | Seconds at 30.6 GB | Load average |
|---|---|---|---|---|
| Just after the signed copy, at 2.0 and 29.3 GB | None | 0.91, 0.94, 0.94 | 0.99, 0.93, 0.93 | 41 |
| From the signed copy | 1.8 and 1.9 GB | 5.55, 6.54, 4.69 | 6.48, 6.19, 5.55 | 10 to 18 |
| From a snapshot | 801 and 927 MB | 4.13, 3.42, 3.28 | 3.65, 3.90, 3.88 | 22 to 26 |

Without replay the times are the same. With it, the larger database's medians are 12 and 13% longer, for 7 and 16% more WAL, and the ranges overlap. The command held 60 to 94 MB.
A trend, a full scan and a trend in each old table were compared with what the plant had answered. In the first row there was no scan, and the first trend was compared with the mirror's.

What does grow is the keeper's work. The first snapshot after a signed copy reads the whole database, and took 43 s against 9 s, with its checkpoint.

## Today's rights

| Option | Outcome |
|---|---|
| Promote privately, alter the roles, and restart as a standby | 1.2 s in a prototype. Every later change of rights needs that again, which ends all sessions |
| Decide in the extension's hooks | Not built. No hook lets in a role that `pg_authid` lacks, or covers schemas, large objects and `pg_stats` |
| **Write the catalogs' rows in recovery, without WAL** | Chosen. PostgreSQL enforces them, and bystanders keep their sessions |

Hiding the old row and adding a frozen one would have been simpler. But a reader could then see neither, and PostgreSQL silently leaves out a child table whose row it cannot see. So each edit takes a transaction ID.

Objects are matched by OID and name together. After a fork or a dump, an OID can be another table's, and a name can be that of a table which was made again. With only one of the two, nobody gains a right.

Listing all 3,300 built-in functions took 64 to 137 ms, four times in each start, against about 10 ms without them. Now only those with privileges of their own are listed.
With 30,000 tables, of which half had been dropped since, readers were let in after 3.5 s, a `REVOKE` on the plant took effect after 2.0 s, and the command held 175 MB.

## Rights that lie in rows

A view can restrict its readers by joining a list of permitted tags. The past has only the old list, so a tag that was since withdrawn showed there.

| Rule | Outcome |
|---|---|
| Close what uses two tables and asks who the reader is | The first rule. It leaked through a view for each group, which never asks, and through dynamic SQL and C. It also closed views to readers who could read all their tables |
| Close every view over two tables | Not built. It closes ordinary reports and continuous aggregates |
| Close every view over a table that its reader may not read | Not built. It closes the common view that only leaves out columns |
| **What reads tables more than once is open only to those who may read them all in full** | Chosen. No list hides anything from such a reader, so nothing need be guessed about what the list is |

Reads are counted, and not tables, since one table can be its own list. Dynamic SQL and C count as several reads. In a view they run with the reader's rights, so they can only filter the known tables.
In a privileged function or a materialized view they run with the owner's, so nobody is safe to admit. An extension's `IMMUTABLE` function in C is believed, or `time_bucket` and `citext` would close most views.
A table with row security is never readable in full, which also closes a policy with a subquery, and replaced a rule of its own. A grant to a group is handed to those members that qualify.

### A row that carries its own mark

A policy such as `USING (NOT secret)` would show a row that has since been marked, so [such tables were closed](bugs/the-past-showed-rows-that-were-hidden-since.md). That also closed a small table in which nothing had changed, and with it every report that joins it.

| Option | Outcome |
|---|---|
| Open it if its policy is unchanged | It leaks after a plain `UPDATE`, which `own_row` in `test_pg_closed_in_the_past.py` shows |
| Search the WAL since for an update or a delete | Weeks of WAL before the first login |
| Compare each row's place and `xmin` | After a fork, another row can have both |
| **Compare the old rows with the mirror's, as text** | Chosen. A row that is the same, under the same policy, shows to the same readers. Later rows do not count, since such a policy reads no other row |

The comparison is repeated with each reading of today's rights, so it covers only 4 MB in each database. Larger tables stay closed.

Equal text was not enough at first. A table was moved to an archive's schema, and its successor hid a row: the archived rows were unchanged, so the past showed it.
Dropping one column and adding another can also move a value out of the policy's column, and `to_jsonb` of a row or a composite value sees a renamed field. So the digest includes the schema and the columns' numbers, and a policy that reads a composite value keeps its table closed.

## Wrong guesses

- The first edits crashed 15.20 alone. That release marks a new tuple as a datum, in bits that `heap_insert` clears. Its inline `heap_getattr` also calls a new function, so the extension would not have loaded in an older minor release.
- `'{}'` is no valid ACL, since it has no dimension.
- A moment within, or up to 15 s after, a transaction with over 64 subtransactions was refused: PostgreSQL was waiting for a complete list of running transactions. At the stop that list does not matter, so the extension now opens the server.
- Giving each start new files also forgot that the plant had raised `max_connections`, so the server restarted for ever. The limits now outlive the files, and ten starts end the restore.

## Results

[Performance](../docs/performance.md#the-past) has the times. In 200 seeded moments across a new key, a clock that was set back, a gap, a fork, a failover and dropped partitions,
159 had exactly the recorded rows. The 22 in the gap and the 19 that occurred twice were refused, and for the latter the positions in the message had the recorded rows.
