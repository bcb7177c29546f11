# Telling stuck replay from slow replay

## The problem

Stuck replay must show within about 2 s. But one record can copy a whole database, an fsync can take seconds, and
an audit mirror rightly waits for a query, so "has not moved for 2 s" would raise false alarms.

## The rule

The mirror asks what the replaying process is waiting for. Time counts against it only while it sleeps for want of
WAL although a complete record is flushed or no stream is open, or while a signal has stopped it. Waiting for a
reader is measured against the role's patience, and real work gets 10 minutes. A pause showed in 0.04 s, and
catching up 1 GB raised no alarm.

A standby that is not yet consistent answers no questions, so at first all its time counted as work. Now `/proc` says
whether its processes are stopped or asleep. It does not say why, so sleep gets 20 s. WAL before the base copy's
checkpoint record is not counted as owed, since replay cannot begin without that record.

## What the tests taught

- **Good bytes do not heal a standby that has read bad ones.** After one flipped bit in the stream, it never
  began streaming again, even with the feed mended. The guess was that it would reconnect over and over, and that
  counting streams would catch it; it was the idle time that did. A restart cures it, so a stall gets one
  after 10 s.
- **A truncated segment is not healed by streaming it again.** The walreceiver reuses the short file, and replay
  then fails on its last, partial page. Only the slower ThreadSanitizer build lost that race. Worse, nothing
  reported it, since the standby was not yet answering questions. Segments of the wrong size are now removed at
  each start, and repeated read failures in the server's log count as a stall.
- **A kill just after a failover halted the mirror for good.** The walreceiver writes the switch's segment again under the new timeline's name.
  Stopped halfway, it left a file that PostgreSQL preferred to the whole one, and the server then refused every start. An independent check met it in
  1 of 45 failovers with random kills. We could remove that file at every start, but its WAL may be needed and gone from the spool. We could scan its
  records, but a torn page can look whole. So it is compared with the older timeline's file up to the switch, and removed if they differ.
- **A full disk made a crash loop.** On a 200 MB tmpfs the walreceiver panicked at every start, so readers had
  nothing until space was freed. The mirror now stops sending WAL short of a full disk. In the same experiment
  readers were served throughout, and replay went on once there was room.
- **A reload can kill a newborn postmaster.** The child ignored `SIGHUP` as its first act, which was not soon
  enough: on a busy machine, several tests saw starts that died of it. Signals are now blocked across the fork.
- **Two plants killed the standby at every start.** With 64 MB segments, the default `min_wal_size` is less than the
  two segments that PostgreSQL demands. And a plant that had run with `wal_level = minimal` left a halted mirror with no
  database to answer from. The WAL now stops before the record that announces that level.

## Who watches the mirror

`pgdiode.state` is a setting in a file, so with only the mirror's process frozen it said `live` for as long as anyone
asked. `SHOW` cannot compute an age, and a standby cannot be given a function that does. So a forked process gets
a deadline with each renewal, and when that passes renames a prepared file into the configuration. Writing the state
file itself would race with a mirror that thaws, and would need disk space.

At first a renewal was one byte, good for 1.5 s. But `live` may be said of data that is already 2.2 s old, so the two
could add up to 3.7. That needs the plant to fall silent, with commits unsent, about a second before the mirror freezes. No run of 200 faults
met it. An hour's soak with 1,600 did, twice, and found `live` on data 2.72 and 2.52 s old.

| Option | Outcome |
|---|---|
| Wait only 0.2 s for each byte | Not built. Any hiccup of a healthy mirror would show as `stale` |
| Send each state's own deadline | Chosen. It also replaced a rule that ignored the first word of a process that had thawed, since such a word has now expired |

The frozen mirror also stops reading the standby's log. Once readers' errors had filled that pipe, the postmaster would
block on logging the reload, before making it. So the pipe drops lines instead, and the test fills it first.

## Speed

A backlog of 1.06 GB (indexed inserts, checksums, `shared_buffers=1GB`, PostgreSQL 15, a shared 32-core virtual
machine) replayed at 143 to 168 MB/s, for 0.55 to 0.66 s of the feeding process's CPU. `wal_init_zero=off` was
expected to be faster, and was not: with it on, the same runs gave 144 and 161 MB/s. It stays off because each new
segment is then written once rather than twice.
