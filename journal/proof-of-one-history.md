# Proof of one history

## The problem

A frame's digest covered its own WAL segment and the one before. `test_pg_history.py` sets a value to 111, imports 110 MB, and
kills the sender 40 MB into shipping that. It then restores the plant, sets 222 and imports the same rows. Both segments
were identical, so the sender and the mirror joined the two histories, and the mirror showed 111 as `live`.

Only commit and abort records bear a time fine enough to tell two histories apart. The sender commits once a second, so a long
stretch without one needs a sender that is down or a very fast import.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A hash chain over the whole history | A sender with an empty disk cannot compute it |
| A digest of more segments | An import can be longer than any fixed number |
| Checkpoint records as anchors too | Their time is in seconds. A restored machine with its restored clock can write the same one |
| A digest that always runs from the last commit | It changes every frame's header, so neither side could be upgraded first |
| **Keep the digest, and chain what lies between it and the last commit** | Chosen |

The chain, `earlier`, is zeros on a busy plant. It travels in the notes of frames that have no commit before them in their
segment, which on such a plant is the first of each segment. Old nodes ignore it. The hasher stops looking at records once a
segment has a commit, and notes are added to a packed frame without packing it again.

## What it costs

- WAL that is alike but unproven is now a gap. That includes a failover to a standby that has no commit from before the last
  shipped position. The old rule let that through because the timeline had advanced, which says nothing of the timeline before.
- The slot keeps the anchor's segment. Held without limit, one large import would lose the slot, which is a certain gap. So it
  lets go at three quarters of `max_slot_wal_keep_size`. I first chose a half. But a sender on a slow link disconnects by design
  whenever its spool is half full, and each time it needs the anchor, so letting go early is not free either.
- The anchor is kept until the segment after the next commit begins. I first let it go at that commit. In the simulator, a sender with an
  empty disk then shipped that segment again with no anchor, and a mirror that had stopped short of the commit halted.
- Each reconnection inside such a stretch reads it again from the anchor.

## What I got wrong: switchovers

I took a standby with no commit to compare for a rarity, until a failover test halted its mirror once. A primary that archives switches
segments before its shutdown checkpoint, and the promoted standby's first checkpoint recycles the segment before. So it is a race in every
such switchover, and `test_a_switchover_that_leaves_no_commit_to_compare` loses it on purpose.

No commit is left then, so nothing meets the rule. The choices were a reseed after an ordinary switchover, slots on every standby
before it is promoted, or the shutdown checkpoint. I chose the last, for that case alone. Its time is only in seconds, but
unlike a timed checkpoint's, that second is not set by a timer that a snapshot restores.

## Fork or gap

A mirror used to say `fork` if the sender had found one later than the mirror's last frame, or if a contradicting run had ended
later. Both compared clocks, and simulator seeds 227572 and 367361 called a gap a fork. The beacon now names a run and a position
that the primary is known to have left. That is proof for a mirror that holds that run that far, and nothing for any other.

A recorded beacon of an earlier run says that the plant's WAL ends before the mirror's (seed 343789). I first made a run
insist for 1.5 s before it could halt a mirror. That repeated the rule for two plants, which already waits for four beacons, so I
took it out. A whole recording still got through if the true plant's clock was wrong. Now no other run halts a mirror while its own streams.

## The origin

A missing or damaged `pgdiode.origin` counted for the files. Refusing them was not enough. Two more tests served the abandoned
history on the released code:

- An old `pgdata` that keeps the new one's origin, as when a backup that lacks the file is copied over it. The origin is now kept
  twice. Comparing `pg_wal` with the mirror's frames would need no second file, but an abandoned history is often the longer one,
  and then there is nothing to compare it with.
- An old `pgdata` that is put back under a running mirror. The standby was started again with no check. Now each start has one.

## Does the simulator see it?

In 30% of seeds the plant runs imports with no commit, and a restored plant may repeat all that it did, with new times in its commits.
With `Compare()` changed to trust the two-segment digest alone, 39 of seeds 1 to 1,000 gave a mirror that was no prefix of any
history. With the anchor, none of seeds 1 to 13,000 did.
