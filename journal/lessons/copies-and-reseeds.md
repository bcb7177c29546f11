# Lessons: copies and reseeds

Replacing a database is the one act by which a mirror can skip WAL or change its history. It also takes long enough for everything else to change meanwhile.

## An order covered more than the operator meant

**Cause.** A wish for a new database did not record why it had come. It outlived its gap, and was then taken as leave to pass a later fork.

**Rule.** An order stores the halt that it is for, and ends with it. One rule, at the moment of the switch, decides whether a new database may take the old one's place.

- [A new database passed a gap or a fork that no order was for](../bugs/a-new-database-passed-a-gap-unasked.md)
- [A gap that had healed left a reseed pending](../bugs/a-healed-gap-left-a-reseed-pending.md)
- [A reseed outlived its gap, and replaced the database at a later fork](../bugs/a-reseed-outlived-its-gap.md)
- [A reseed ended before its gap, or outlived it](../bugs/a-reseed-was-not-tied-to-its-gap.md)
- [A fork was taken for a gap, and passed with no order](../bugs/a-fork-was-taken-for-a-gap.md)
- [A reseed for damaged files passed a fork that the status did not show](../bugs/a-reseed-for-damage-passed-a-fork.md)
- [A rebuild passed a fork that still looked like a hole](../bugs/a-rebuild-that-passed-a-fork.md)
- [The proof took a mirror past a gap](../bugs/the-proof-took-a-mirror-past-a-gap.md)

## A wait for one source had no end

**Cause.** The mirror chose the best source and kept to it, though that source had stalled or its frames were refused.

**Rule.** A source that makes no progress gives way to the others. Keep what it has sent, and try it again later.

- [A first build waited for a copy that it refused](../bugs/a-first-build-waited-for-a-refused-copy.md)
- [A stalled source hid a sound one](../bugs/a-stalled-source-hid-a-sound-one.md)
- [An heir waited for a copy that it refused](../bugs/an-heir-waited-for-a-refused-copy.md)
- [A sibling with refused WAL was copied over and over](../bugs/a-sibling-with-refused-wal-was-copied-over-and-over.md)
- [A reseed waited for lost WAL for ever](../bugs/a-reseed-waited-for-lost-wal-for-ever.md)

## The old database was given up too soon

**Cause.** A patch began once its WAL seemed to be available, and not once that WAL was here and would let readers in.

**Rule.** Store and check all that the new state needs while the old one still answers, and only then stop.

- [A patch overwrote the database before its WAL was here](../bugs/a-patch-came-before-its-wal.md)
- [A patch that was taken during a bulk load closed the mirror](../bugs/a-patch-in-a-bulk-load-closes-the-mirror.md)
- [A stored patch had no checksum](../bugs/a-stored-patch-had-no-checksum.md)
- [A reseed or a patch filled the disk](../bugs/a-cure-filled-the-disk.md)

## The sender thought that a copy had arrived

**Cause.** It cannot know, and it counted a patch, an evicted copy or the other sender's word as enough.

**Rule.** A copy is owed, or repeated at growing ages, unless the sender can still repair that very copy.

- [A lost copy was not repeated](../bugs/a-lost-copy-was-not-repeated.md)
- [A patch ended the repeats of a whole copy](../bugs/a-patch-ended-the-repeats-of-a-copy.md)
- [A handback abandoned a copy](../bugs/a-handback-abandoned-a-copy.md)
- [A spare forgot what copies were owed](../bugs/a-spare-forgot-what-copies-were-owed.md)
