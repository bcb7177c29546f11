# Lessons: forks, failovers and clones

A signature shows only that the plant side read some WAL. Most of these bugs took something weaker than a proof to mean that two stretches of WAL belong together.

## Two histories were joined

**Cause.** Several parts each had a test of their own for which run is the plant's: the newest, the highest timeline, or the one with the same bytes. A restored plant passes all of those.

**Rule.** [Only a commit proves one history](../proof-of-one-history.md). Whatever joins runs must use the same comparison as a mirror, and must refuse when there is nothing to compare.

- [Verify joined two histories](../bugs/verify-joined-two-histories.md)
- [An export took a clone's WAL, or another cluster's](../bugs/an-export-took-a-clones-wal.md)
- [An export signed a restore drill](../bugs/an-export-signed-a-restore-drill.md)
- [An export by a sender with no ledger was unproven](../bugs/an-export-with-no-ledger-is-unproven.md)
- [A sibling's branch could claim WAL that nobody had checked](../bugs/a-siblings-branch-claimed-wal.md)
- [A full receiver kept an abandoned history, and evicted the new copy](../bugs/a-full-receiver-kept-an-abandoned-history.md)

## The sender chose the wrong server

**Cause.** It took the first server that accepted writes, asked again for each connection, and forgot at a restart that it had seen two.

**Rule.** Ask all listed servers, and choose once for each stream. [A doubt ends by proof or by an operator's word](../doubt-about-the-primary.md), and never by a timer or a restart.

- [Mirrors were live on a deposed primary](../bugs/mirrors-were-live-on-a-deposed-primary.md)
- [The sender asked one server and streamed from another](../bugs/sender-asked-one-server-and-streamed-from-another.md)
- [A restarted sender followed a drill](../bugs/restarted-sender-followed-a-drill.md)
- [The sender went back to an old primary](../bugs/the-sender-went-back-to-an-old-primary.md)

## A clone passed for a restart, or a restart for a clone

**Cause.** Runs were put in order by when their beacons arrived, or by a wall clock. A queue, a slower fibre or a step of the clock changes that order.

**Rule.** Order beacons by when they were made, with each path's known delay taken off, and use uptime within one boot. Where timing cannot tell, [add evidence](../a-sender-names-its-machine.md) or [state the limit](../what-no-node-can-know-of-a-clone.md).

- [A clone passed for a restart behind a queue](../bugs/a-clone-passed-for-a-restart-behind-a-queue.md)
- [A beacon that was passed on made a clone look like a takeover](../bugs/a-passed-on-beacon-made-a-takeover.md)
- [A clone's last beacons came in a lump](../bugs/a-clones-last-beacons-came-in-a-lump.md)
- [A clock that was set made two plants](../bugs/a-set-clock-made-two-plants.md)
- [A takeover was called two plants](../bugs/a-takeover-was-called-two-plants.md)
- [A takeover was called a fork](../bugs/a-takeover-was-called-a-fork.md)

## A failover left a gap

**Cause.** A new sender guessed where the mirrors were waiting. Nothing comes back across the link, so each guess was wrong for some site.

**Rule.** Do not guess. [Keep the slot on every standby](../slots-on-standbys.md), and [send older WAL behind the live log](../backfill.md), where it delays nobody.

- [WAL was skipped after a failover](../bugs/wal-skipped-after-a-failover.md)
- [A sender with an empty disk skipped WAL after a failover](../bugs/empty-sender-skipped-wal-after-a-failover.md)
- [A sender that loses its disk around a failover, and returns late, leaves a gap](../bugs/an-empty-sender-long-after-a-failover.md)
- [A first mirror waited for all WAL since an old failover](../bugs/first-mirror-waited-for-old-wal.md)
