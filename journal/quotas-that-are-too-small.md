# Quotas that are too small

## The problem

Three known issues came from sizes that cannot work, and that the nodes accepted in silence.

| Issue | Why no scheduling cures it |
|---|---|
| A cut during a flood that outlasts the sender's spool leaves a gap | A log of over half the link cannot be sent twice, and the sender cannot know whether the flood will end. To wait for repair [made lag grow without end](bugs/a-full-spool-halved-the-link.md) |
| A receiver far below the sender's quota never heals under load | It cannot hold the log from the hole to the present, so blends are of no use. [Four orders of eviction](bugs/a-small-receiver-never-keeps-the-first-repair.md) were tried |
| A receiver of 16 MB passes its quota | A sender of 256 MB has segments of 16 MB, and the receiver cannot tell it otherwise |

## Decision

Each node says so in its status, early enough for an operator to act. Neither changes its state, since its data is still current.

**A receiver** compares its quota with the one that every beacon already carries. `pgdiode check` had that rule, and now shares it.
Release 0.5.1 also [refused the smallest quotas](bugs/a-small-receiver-never-keeps-the-first-repair.md). Now it [borrows the difference](a-receiver-borrows-room.md).

**A sender** had these choices:

| Rule | Outcome |
|---|---|
| A least quota of 256 MB | It refuses configurations that 0.4.0 took, and says nothing to a fast plant with 300 MB |
| The quota is below `max_slot_wal_keep_size` | A false alarm on the manual's own example, which has a spool of 10 GB and a limit of 50 GB |
| The same, by the measured packing | An idle plant's commits take a symbol each, so it would seem not to pack at all. And the manual lets the limit be any size that the plant's disk can spare |
| WAL has been evicted with no repair | It comes too late, and never ends on a thin link, where the quota is not at fault |
| **The last 10 s of log and the WAL that waits do not fit in the 5/8 of the spool that blends reach, while WAL cannot wait for repair** | Chosen |

The first draft compared with the whole quota. The warning and the first eviction of a flood's WAL would then have come at about the same time.
It also took the packing from all that the spool held, which weeks of idle commits would have made seven times too poor for a bulk load. Now it counts frames' own bytes, and estimates only the slot's WAL, from the queue.

So a full slot is named when it is there, and not while it is only possible. The warning lasts for a day, since the alerts in `examples/` wait for one or two hours.
