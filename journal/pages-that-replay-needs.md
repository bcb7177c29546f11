# Pages that replay needs

Two assumptions of 0.6.0 were false. One was that the WAL after a checkpoint gives each page whole before it changes it. The other was that replay bears a missing page if a later record removes it.
The options below were weighed by reading, and only the chosen ones were built.

## After a promotion

A promoted server logs images by its own last restartpoint until its first checkpoint begins. A mirror's restartpoint at the old primary's last checkpoint is later than that.

| Option for a torn page whose first record reads it | Outcome |
|---|---|
| A blank page with the LSN of the later image, so that replay skips the earlier records | It needs no sibling. But the blank is ahead of `minRecoveryPoint`, so the mirror's own sessions and a sibling's copy could see it. It also helps only pages that do get an image later |
| Damage, and a repair from a sibling | Chosen. 2,407 pages took 0.3 s, and the mirror answered 3.4 s after its start |

A page that a later record removes does get such a blank, since no sibling may have it any more.

`Manifest::CanRebuild()` is the only place that says that an image follows. It costs 8 bytes for each unsettled page. The sharing of pages between snapshots and between passes does not ask it, because it relies on no image: a page that has changed since the start is stored as it is.

A start that dies twice at one record is damage. The extension posts the record from its hook on the log, or from a handler of `SIGSEGV`. The words of the message do not matter, but the class of its SQLSTATE must be XX, and no system call may have failed.

**Still open.** No waypoint spans a promotion, so a single mirror that loses power in those minutes may have to build a new database.

## Removed files

| Option | Outcome |
|---|---|
| A truncation or a drop voids the waypoint | A plant that drops a table every few seconds would never have one |
| Skip the records of pages that are removed later | The start must first trace the WAL. An `UPDATE` can name one page that stays and one that goes, and each such record would need a rule of its own |
| Journal the length before the removal, and restore it as a hole | Chosen. Each record finds the page that it first found, so no redo function needs to bear anything. A start after the truncation of 2 GB took 1.4 s and no disk space |

It costs one sync of the journal for each record that truncates or drops a relation with pages, beside the sync of `pg_control` that such a record already had.
The journals keep their version. The lengths have a place of all zeros, which 0.6.0 takes for a file that is missing.

## Why the soak passed on 0.6.0

- It counted a `PANIC`, but no death by a signal or a `FATAL`. The next start hid those.
- Its BRIN index was on a table that was never truncated or dropped.
- It cloned each standby just before promoting it, so that server's redo point was the plant's last checkpoint, and it began a checkpoint at once. No image was ever missing.
