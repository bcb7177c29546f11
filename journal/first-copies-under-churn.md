# First copies under churn, and what else the fault runs excused

## A run that would have found the false alarms

Every false `damage` came of a file that changed while the base copy read it. `scripts/chaos` never saw one: its lab was up before any load began,
and its later copies went to mirrors whose disks had just been spoilt, which excuses `damage`.

| Option | Verdict |
|---|---|
| Add DDL to the storms | No. A storm has so many disk faults that nearly every alarm has an excuse |
| A new lab for each copy, with no disk fault at all | Chosen. The rule needs no timing: any halt, warning or second build is false |

Statuses are polled five times a second, and a halt can be briefer, so the logbook is read too. Each seed draws half of the 24 kinds of change, as the simulator draws its faults.

On 6020584, five of seeds 1 to 9 broke. All four without checksums said `damage` (`ends too soon`, `holds only zeros`), and seed 5 halted as `unanswerable` when replay cancelled our own
probe. A copy of 6 s finds nothing, so the form in CI only keeps the tool working.

It never found the fault of the visibility maps. We guessed that the busy tables were copied too early, and put a large table on either side of them.
Two copies with about 7 GB of WAL each still opened with no alarm. That fault is held by `test_pg_sound_copies.py`, which stops replay at the right place.

After the fixes, 41 copies gave no `damage` and no rebuild. Four gave a false warning of a kind that nobody had seen: replay dropped a database between
the prober's listing of it and its login, and the status said that readers were refused there.

## Seed 7143163: closed on a gap

The plant was restored, and the mirror halted on the fork. Then the whole site came back from old disks, and by then the plant had written past the mirror's position.
The WAL that would have shown the fork was still at the sender. But receivers had evicted it, and kept no room for a mirror on a run from before a fork.

Our first guess was that the simulator's operator was too patient, and should reseed. But a mirror on such a run may just as well be *before* the fork, and need no reseed.

| Option | Verdict |
|---|---|
| Count every mirror's last position, forked or not | A mirror that waits for a reseed would keep WAL at the cost of the very copy that it needs |
| Have the beacon name every run that a fork ended | It has no room, and a sender that was restored too does not know them |
| Count whoever asks, and stop asking once the plant's run is known to differ | Chosen. The mirror is the one that knows |

## The excuse for a break

One flag excused every break in the log after a seed's first failover, restore, lost slot or old disk. Now each such fault notes where the slot then was.
It excuses a break only in WAL that the plant has left, or whose proof lies before that.

The first form failed 4 of 9,000 seeds with "the sender skipped WAL". In each, the sender restarted soon after the fault and resumed from the last position that
it knew to be durable, which was older than what the wire had carried. The excuse now goes by that position.
