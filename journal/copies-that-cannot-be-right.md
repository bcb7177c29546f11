# Copies that cannot be right

Figures are from single runs on PostgreSQL 15, on a 32-core virtual machine whose load average was about 60.

## What PostgreSQL leaves out

A table's file that was moved and linked back is skipped with a warning, and the mirror opened without it. The warning has no SQLSTATE
of its own and no field for the path, and `lc_messages` is for superusers only.

| Option | Outcome |
|---|---|
| Fail on every warning | Not built. A linked log directory or a socket would block copies for good, and a sibling's `pgdata` always has sockets |
| Compare the copy with `pg_class` in every database | Not built. The sender may not be able to enter them all, and `pg_xact` is in no catalog |
| Find the path in the message, and ask the catalogs about names that look needed | Chosen |

The first parser ended the path at `"` or at any byte beyond ASCII, which fits every translation in the source of 14, 15 and 18. A real
German server defeated it: with the C locale's character set, gettext writes `>>./base/5/16406<<`. The name with its marks passed for a stray
file, and the mirror opened without the table. Now a name ends at the first character that no needed file has, unless plain quotes
surround it, so a mistake costs a refusal.

Reading `basebackup.c` showed two omissions with no warning: a tablespace whose directory is missing, and a linked `pg_control`, which is
cut to the link's length.

## File copies, after a crash too

`dbase_redo()` removes the target and copies the source as it is now. The primary protects itself with a checkpoint right after the record.
A standby treats that checkpoint as a mere offer. So we created a database, changed its template from 100 to 999, killed the mirror and
started it again: it answered 999. No base copy was involved.

| Option | Outcome |
|---|---|
| Notice it at the next start, and rebuild | Kept only for files that 0.1.0 left. A crash within a minute or two of `CREATE DATABASE` would cost a whole copy |
| Hold back only the WAL that touches the source | Not built. It needs the block references of every record |
| Hold back all WAL after that checkpoint until the restartpoint | Chosen. At 20 MB/s with 256 MB of buffers, the worst lag across a `CREATE DATABASE` was 0.82 s, against 0.61 s before |

At a start, the standby replays its own `pg_wal`, where nothing can be held back. A marker file would say cheaply whether a file copy lies
there, but 0.1.0 wrote none, and it could be lost apart from the WAL. So the mirror reads that WAL first: 313 MiB took 0.18 s from the page cache.

A wrong guess: that a copy ends at the first end-of-backup record which names its start. A young standby's copy starts where its own base
copy did, and meets that one's record. A test on a real standby showed it.

## Not holding up the plant

`DROP DATABASE` waits for a backup to look at its signals. We had assumed that reading steadily would do. But `sendFile()` never looks, and the
throttle looks only when it sleeps, which it never does for a client that is slower than `MAX_RATE`.

| Option | Outcome |
|---|---|
| End the backup when such a command runs | Not built. A nightly `DROP DATABASE` would defeat every copy that takes longer than a day |
| Always read in gulps that reach the limit | Built, and taken out. It needs 18 MB for each copy at the default rate, on a sender that may have 100 historians |
| Gulp only while `pg_locks` shows such a command | Chosen. It needs 2 MB otherwise, and a short session every 1.5 s while the link holds the copy back |

## Retention

A copy that passed through a small spool evicted all WAL before its start, and a mirror that had been stopped for 20 MB halted for good.
Receivers already remember each mirror's position for the opening rule, so that now marks the WAL that outlasts every copy.
A mirror that is beyond repair does not count, because its cure is the very copy that it would crowd out.
