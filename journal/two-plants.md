#Two plants

## The problem

A clone of the plant, with its sender and key, is a second run whose signatures hold. Nodes kept only the latest beacon, and a
mirror moved to whichever run that named. Four things look like it and must not count: a sender's restart, a late packet, a sender
that waits for its primary, and a recording.

## What counts

| Test | Rules out |
|---|---|
| Both stream, and each has four beacons after the other's first, over at least a second | A restart, a late packet, a waiting sender |
| Their times overlap by their own clocks | A recording of the run before |
| Neither is behind the other by one and the same clock | A recording made since the plant's machine started |

Where the two read different clocks, overlap proves nothing, so four beacons of each with no loss are enough.

We first ignored any run with a wrong clock beside one with a right clock, so that no recording could stop a mirror. That preferred the
clone whenever the original's clock was the wrong one. In simulator seed 532038 at 5224602, a 2.5 s delay made each new run of the original
look wrong, while the clone had once been right. The clone then passed for alone, and two rebuilt mirrors followed it. We had
guessed that they took the clone's base copy, but it was the original's. Now a recording of another machine, which receivers never heard, makes
mirrors `stale` while it plays. Whoever can play it can also cut the fibre.

The verdict ends only when one run has been heard alone for 10 s. We first meant it to end with the other's silence, after 1.5 s,
but a restart of the original's sender would then leave the clone as the plant. Receivers keep it on disk, since a cut fibre and a
restart would otherwise leave two runs and no beacon to choose by.

## What a mirror follows

It keeps to its run until another has had four beacons to itself, which took the median time from a sender's start to a visible commit from 0.27 s to 0.77 s
(nine restarts each, on a busy 32-core machine). Frames overtake
beacons, so a run that merely appears in a catalog starts that count again. Once its own run has ended, it compares a frame of
each rival without taking it, and goes on only if one is left.

These came later than the design, most of them from running the simulator with a clone in every seed that can have one:

- A clone that has stopped leaves a run that is newer than the original's earlier ones, and the newest run wins. So runs that were
  rivals are shunned until the surviving sender's beacons list them in its spool. This came from reading the ranking, not from a failure.
- In simulator seed 39 the original had a real gap, and only the stopped clone's WAL covered it. The mirror neither took that nor
  halted. Shunned WAL no longer counts as on offer.
- Remembering rivals is not enough. A clone can stop before it is named, and a receiver's record can rot: six seeds in 5,000 ended on the
  clone's WAL. So a mirror leaves a run that can go on only for one that the live sender has named, and receivers and mirrors adopt each
  other's findings. The price is that in silence a mirror that is behind follows its own run past a restore, and later halts on the fork.
- The last beacon before a silence was as likely the clone's as not, and made its run the live one. It now decides nothing unless that run was alone.
- Under 50% loss, four beacons of one run in a row are no evidence. They must now have no loss among them, or else span 5 s.

After those, seeds 211001 to 217000 passed with the clone's share in `tests/sim/plan.cc` raised to 100%. Two plants were named in 3,681 of them.

## When the record is lost

In seed 46681 at 5224602 a receiver's findings rotted, and a new mirror filled a hole from the stopped clone's run. A list of bad runs fails open.
So receivers now also list the good ones: those that a plant named while alone, and those that were imported. Only the receivers can
keep that list, because the sender names only what its spool holds, and never names an export.

A run on neither list is still taken when the plant is heard and cannot repair the mirror's next WAL. Refusing it always would cost a reseed for a
mirror that is behind over an upgrade from 0.1.0, whose receivers kept no list. `docs/limits.md` has the case that this leaves.

The simulated clone had been silenced by one lost beacon of the original, which hid the very loss that the rules are for. It now outlasts 9 s of that,
sends a base copy, may start before any mirror is built, and meets wrong clocks. Seed 610745, with a clone in every seed that can have one, then showed
that a delay which ends delivers beacons in a lump, so that the clone passed for alone. Four beacons must now span half a second.
In seed 612171 the receivers had lost their findings, and heard both for 0.6 s before a burst hid the original. Two runs that have taken turns now
keep each other from being alone for 10 s, though they were never named. Our first try demanded that their times overlap, and the seed still failed.
In seed 642088 an emptied receiver's first second, under 20% loss, let the clone's copy through. A copy now counts only once its sender has been alone for 2 s.
No such wait is proof: to nodes that remember nothing, a clone that is heard alone is the plant. Seed 660749 was that case: two bursts hid the original
from an emptied receiver for 2 s. So the simulated clone outlasts lost beacons only while every receiver that listens has the two on record.

Two senders on one primary are two plants by this rule. The manual never allowed that.

Seed 3009345 at 564cf89 is still open. A trace of `Rivalry::Vouch` showed that no receiver vouched for the clone. The new mirror did so itself, from the beacons
that their catalogs passed on. Taking a copy only on a receiver's word may cure it, and has not been tried.
