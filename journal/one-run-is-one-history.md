# One run is one history

## The problem

Nothing can be acknowledged, so after a restart the sender ships some WAL again, cut into different frames. And a primary
restored from a snapshot keeps its identifier and timeline, so two validly signed logs can claim the same positions. Who
decides which frames belong together?

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Receivers stitch one log by position, and halt on a fork | A reseed needs the new history, so a receiver must store both anyway. It would also have to unpack and hash all WAL to join two runs inside a frame |
| Frames carry the digest at their start | Overlap then needs a second rule, because the mirror's tip is seldom at a frame's start |
| A base copy carries a digest of the log at its end | The mirror learns only after replay that it mixed the copy with the wrong history |
| **Receivers store runs, and mirrors choose** | Chosen |

A frame carries the digest at its *end*. The mirror adds the frame's new bytes to its own running hash and compares, so
an exact continuation and an overlap are the same case. The sender goes on in one run only after reading again what it
last shipped, so a run's name stands for one history. That made three other things simple:

- A base copy just names its log run.
- A mirror's whole memory is a list of (run, first position). With it, lost WAL can be fetched again with no more than a
  signature check, and a sibling can hand over a copy together with the list.
- A frame's signature covers its place in its run, so peers and removable media need no other addressing.

## What went wrong

- **"The previous WAL segment is always there."** A standby made shortly before it is promoted never had it. The sender
  now takes that segment's hash from its ledger if the part that it can compare holds a commit, which carries the time,
  or if the timeline has advanced. The second was [no proof](proof-of-one-history.md), and has gone.
- **"A fork always shows as an overlap."** After a failover to a standby that was behind, the new slot begins beyond the
  mirror's tip. The end-to-end test saw the mirror call that a gap, and offer an export that could not work. Beacons now
  carry the time of the last fork that the sender found. That has since become [the WAL that was left](proof-of-one-history.md#fork-or-gap).
- **"The sender can say what it holds by position."** About 3% of simulator seeds ended with a mirror `repairing` for
  ever, waiting for positions that the sender held only in a run that the mirror had refused. Beacons now say where the
  live run begins, and the mirror discounts what a refused run explains. That halted some mirrors whose own run was
  still being repaired, so beacons also describe the spool's runs exactly, one at a time.
- **"Closing the oldest gaps in the beacon's list is harmless."** The oldest is the one that a mirror waits at. With five
  rotten spots in the sender's spool it never halted. The gaps now take turns.
- **"A sibling need only send files."** Its copy begins at its last restartpoint, and a sibling is needed exactly when the
  receivers hold little. Mirrors now keep their frames back to that point, about an eighth of `pg_wal` again.
