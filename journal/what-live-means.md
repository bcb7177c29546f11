# What "live" means

## The problem

A mirror cannot ask the plant anything, and silence looks like an idle plant. It must still never claim to be current when
it is not, and never reopen behind what it has shown.

## The rule

Each beacon gives a position past every commit so far. A mirror is live while it has replayed that position of a beacon
at most 2.2 s old. We first meant to measure from the oldest beacon *not* yet reached, but that calls a mirror live for
two seconds after every start, however far behind it is.

## Every way that it was fooled

The history checker compares `SHOW pgdiode.state` with the commits that a reader could see. It caught the first and third
of these, and the other two were foreseen from the code:

| Paused | Lie | Cure |
|---|---|---|
| The mirror's supervisor, but not its PostgreSQL | `live` on data 6.9 s old, without limit | A watchdog: see [watching the standby](watching-the-standby.md) |
| The link, for less than the clock limit | Up to 5 s | A beacon's delay is its skew against the best of the last 20 s |
| The sender | 2.8 s, from messages that had waited in its socket | The primary's word is dated by its own send time |
| The whole machine | Until the next reload | None is possible for a setting. `pg_last_xact_replay_timestamp()` stays right |

## Opening

A mirror with an old or empty disk does not know what it has shown. A beacon heard after the start may have been made
before it, by up to the clock limit. So there are two ways to open: a beacon made certainly after the start, which takes
5 s, or the word of every receiver, which takes 1 s.

Neither helps behind a hole. A halted mirror must reopen after a restart, but one that came back with an old disk must
not, and the two look alike. So mirrors tell their receivers how much they have shown. The simulator then found two
ways back in time: a mirror that no receiver remembered opened behind a hole, and a new database that had halted opened
just before it was replaced. Both now stay closed.

## After a halt

One test run showed `halted`, `live`, `halted` after a restored primary. The sender's last frames had not left
before it stopped, and were repaired a second after the fork was known. Any move of the tip ended a halt until the next
beacon, and the last beacon of the old history was still under 2.2 s old. Cutting the fibre for the last commits gave it
in four runs of four. Two rules came of it. A branch that the plant contradicts stays halted as it grows, and through
restarts of the sender. And only a beacon made after a halt can make a mirror live again.

The opposite lie was a gap that healed by itself, in simulator seed 860. A beacon lists the positions that the sender
holds, whatever their history. The mirror discounted those that a contradicting run could explain, though a third run
held them too. It now collects the beacons' descriptions of single runs, and discounts nothing until it has them all.
That costs 0.2 s for each run in the sender's spool, and only where a contradicting run covers the tip.

## Opening on an abandoned history

The record of what a mirror has shown began as a position alone. Seed 4927 of the simulator used that: the plant forked, a
mirror followed the new history and lost its disk, and then built itself from a copy of the old one, which was longer. With the plant
silent, it passed the position and opened. The seed had passed until a change of timing, so 10,000 seeds are a sample and no proof.

A digest in the record would be exact, but would change the channel and the receivers' files, and a copy that begins after the position cannot
check it. Always waiting for the plant would keep every emptied mirror closed through a fibre cut. So a new database opens only
once it is on the run of the latest beacon that anyone has, however old that is.

That left an old disk open to the same fault: one from before a reseed holds the abandoned history, and looks like a halted mirror that has
restarted, which must reopen. With real servers it opened as `halted`, on 80 MB of WAL that the plant had left. So the record had to change after all.

| The record also names | Verdict |
|---|---|
| The database, by its base copy | Not enough. A disk from before the fork is the same database, and can grow along either side |
| The digest at that position | Exact, but a branch keeps only its tip's digest, and has usually moved on |
| A run that has that WAL | Chosen. A run never has two contents, and a branch already lists its runs and where each ends. It takes 8 bytes |

A branch that follows that run to the position holds what was shown. Any other must be on the plant's last run, like a new database.

The record used to be sent once the mirror was open, so for about 0.1 s the receivers still vouched for the database before. Now it is sent first, and
a mirror whose record is of another database waits for a receiver to repeat the new one. An ordinary restart does not wait.

A check aimed at forks then found three more ways onto the abandoned history within seven minutes, all with real servers. Neither the simulator nor that
check's own random faults had met them.

| What came back | Why it opened | Rule now |
|---|---|---|
| The old disk, and old or empty receivers, with the plant heard | The longer history passed the plant's position, and the record was missing or as old as the disk | Without a first-hand record, any beacon must be of this branch |
| The old disk in a fibre cut, with a receiver that was frozen since before the fork | That receiver's beacon was the only one left, so the abandoned run passed for the plant's last | Only a fresh beacon outweighs a record. Comparing times would trust the clock of a plant that has just been restored |
| Only `pgdata`, under today's branch | Its replay position was past every beacon's, so it even said `live`, for 12 s | `pgdata` names the base copy that it grew from, and one that differs is built again |
| The old disk and empty receivers, with the primary stopped but its sender heard. A second check found this one | Repair had brought the abandoned run back, so the receivers seemed not to have been emptied | Receivers with no record are no witness, whatever WAL they hold. A fork that the sender has found counts as a beacon of another branch |

Receivers also saved the record only once a second. They now save before they repeat one that names another run.

That left a `pgdata` from the other side of a fork that grew from the *same* copy. It takes a mirror that has followed both sides, and a directory put
together by hand, so at first the manual only warned of it. But the answer was wrong, so `pgdata` now also names the branch's last run.

| Option | Verdict |
|---|---|
| Compare `pg_wal` with the spool | The spool keeps only the WAL since the last restartpoint, and `pg_wal` may be gone |
| Record the run as the standby reads it | It must never move back when the standby reads old WAL again, and it puts a check on every read |
| Demand that the run is the branch's last | A crash between the two writes would cost a whole database |
| Record it whenever the branch gains a run. At a start, the branch must have that run, as far as the standby's files reach | Chosen. It costs one more small write when the sender restarts |

The first version lost a sound database in simulator seed 8513. A sync failed after the new run's name had reached `pgdata`, and the branch was then saved
without that run. After such a failure, the old name is now put back first. The independent check found another hole: a mirror killed while it removed a
refused database could lose the file that named the history before it lost `branch`, and then served the rest. `branch` now always goes first.

## One emptied receiver

A review took the simulator's excuse for going back away, to see what it hid. In seed 280200 the plant was silent, the mirror and one receiver had old
disks, and the other receiver an empty one. The mirror opened on the old record, because only receivers that had *all* been emptied counted as no witness.
We could have widened the exception in the manual. But an emptied receiver can be seen, and it knows as little as one that is down, for which the mirror
already waits. So in silence every receiver must now have a record, and the simulator no longer excuses that case. The cost is that a mirror which is
restarted in silence, to add a receiver, stays closed until the plant is heard.

## When the database is ahead of its spool

[Seed 20451](simulator.md) made a mirror keep to its run as far as the standby's `pg_wal` reaches. We took damage to both the spool and `pg_wal` for too
rare to matter, until we wrote the test: with an old spool, no `pg_wal` and a forked plant, the mirror replayed the new history onto files of the old one,
and said `live`. The bound now also takes `minRecoveryPoint` from `pg_control`, which PostgreSQL moves before it writes any page. That position includes the
padding after a record, which the standby may never have been given, and holding out for bytes that a dead run never had would stop the mirror for good. So
the most that padding can be is taken off. At a segment's end that was the whole segment, since the last record may be a switch. An independent check then
put a fork inside that segment, removed `pg_wal`, and read 13,699 rows where the primary had 4,600. Now only `pg_wal` can show that there was a switch. Without
it the mirror assumes the worst, and may halt or build again where it need not.

## Opening with no first-hand record

One seed in about 600 took a mirror back in time. It had an empty disk, its receivers had old ones, and the last of them
came back together with the sender. The mirror's second of listening had long passed, so it took that receiver's first
answer as final, 50 ms before the missing WAL arrived. Without a first-hand record, the second now counts from when all
receivers answer. And a mirror that has a new database, and learns from a restarted receiver that it once showed another,
knows that it lost its disk. It waits for the plant. One with an old disk cannot tell that from a power cut of the whole
site, after which it must reopen, so it still trusts the receivers' WAL.
