# Lessons: spools and repair

A spool is bounded, and the link cannot be asked for anything again. So every eviction is a decision about which WAL may be lost for good.

## WAL that was only passing through was stored

**Cause.** An import, or a peer's WAL, went through a window in a full spool. Its readers then had to share a place and a pace, and each fix moved the fault.

**Rule.** [Forward such WAL without storing it](../reading-through-a-receiver.md). [Let a mirror store what only it is waiting for](../wal-that-waits-on-the-mirror.md).

- [An import evicted itself](../bugs/an-import-evicted-itself.md)
- [An import at a full receiver moved the gap](../bugs/an-import-moves-the-gap.md)
- [An import crawled beside a busy plant, moved the gap, and exited 0](../bugs/an-import-crawled-beside-a-busy-plant.md)
- [A paused mirror stopped an import for all](../bugs/a-paused-mirror-stops-an-import.md)
- [Two mirrors blocked each other's WAL from a peer](../bugs/two-mirrors-blocked-the-wal-from-a-peer.md)
- [A full peer evicted an import as it fetched it](../bugs/a-full-peer-evicts-an-import.md)
- [A copy is lost if its WAL fills the spools](../bugs/a-copy-is-lost-if-its-wal-fills-the-spools.md)
- [A gap grew while its export was carried](../bugs/a-gap-grew-while-its-export-was-carried.md)

## The sender guessed whether it could afford repair

**Cause.** Waiting for repair halves the link, and evicting without it leaves a gap. A judge of the plant's load chose between them, and some load always fooled it.

**Rule.** Do neither. [The slot keeps WAL that has had no repair](../the-slot-keeps-unrepaired-wal.md), and the sender reads it again later.

- [A backlog evicted WAL that had had no repair](../bugs/a-backlog-evicted-wal-that-had-no-repair.md)
- [A full spool halved the link](../bugs/a-full-spool-halved-the-link.md)
- [A flood that had ended got no repair](../bugs/a-flood-that-had-ended-got-no-repair.md)
- [A small write brought a flood back](../bugs/a-small-write-brought-a-flood-back.md)

## A strict priority starved somebody

**Cause.** One class of packets always went first, and under load it was never empty.

**Rule.** Each class that must make progress has a share that others cannot take, and lends what it does not use.

- [One site's storm stopped another's repair](../bugs/one-sites-storm-stopped-anothers-repair.md)
- [Blends starved the repair of a spare's WAL](../bugs/blends-starved-the-repair-of-a-spares-wal.md)
- [A cut before a takeover was never repaired](../bugs/a-cut-before-a-takeover-was-never-repaired.md)
- [A slow port held up the other fibre](../bugs/a-slow-port-held-up-the-other-fibre.md)

## Separate limits added up to more than the whole

**Cause.** Scratch files, blends and each historian had limits of their own. Only some paths checked the sum, or the real room on the disk.

**Rule.** Count all uses in one budget, and check it in every writer and in upkeep.

- [Blends took a small receiver over its quota](../bugs/blends-took-a-small-receiver-over-its-quota.md)
- [An import beside a large repair took a receiver over its quota](../bugs/an-import-beside-a-repair-passed-the-quota.md)
- [A power cut left a sender over its quota](../bugs/a-power-cut-left-a-sender-over-its-quota.md)
- [A full disk gave a receiver's spool to scratch](../bugs/a-full-disk-gave-the-spool-to-scratch.md)
- [Backlogs of many historians took the sender past 512 MB](../bugs/backlogs-of-many-historians-filled-memory.md)
- [A mirror that was low on disk ate its own reserve](../bugs/a-mirror-ate-its-own-reserve.md)

## A success meant less than it said

**Cause.** `import` judged only the mirrors that had lately asked it.

**Rule.** Exit with 0 only when the WAL is safe for every mirror that is known, and do not forget a silent one.

- [An import exited 0 and left a stopped mirror at its gap](../bugs/an-import-forgot-a-stopped-mirror.md)
- [An import forgot a mirror after a week](../bugs/an-import-forgot-a-mirror-after-a-week.md)
- [An import took a slow mirror for a stopped one](../bugs/an-import-took-a-slow-mirror-for-a-stopped-one.md)
