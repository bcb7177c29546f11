# Lessons: rights and keys

Rights fail in two directions, and a fix for one often caused the other: somebody read on after a removal, or somebody who had lost nothing was shut out.

## A revocation waited for replay

**Cause.** Rights cross in the WAL, and a reader of an audit mirror can hold that back. Guessing revocations from its records missed many.

**Rule.** [The plant reports the rights themselves](../rights-by-report.md), and [the reports pass any backlog](../express-reports.md).

- [Losses that waited for replay](../bugs/losses-that-waited-for-replay.md)
- [Rows that the plant hid without a REVOKE stayed readable behind an audit](../bugs/rows-hidden-without-a-revoke.md)
- [Rights that no grant shows](../bugs/rights-that-no-grant-shows.md)
- [A revocation that the plant showed late waited for a minute](../bugs/a-revocation-that-the-plant-showed-late.md)
- [Revocations waited for a reading of all rights](../bugs/revocations-waited-for-a-whole-reading.md)

## A check that could not run let everybody in

**Cause.** A failed look, a closed database or a suspended process was taken to mean that nothing had changed.

**Rule.** Admission is a lease that only a successful check renews. What could not be seen is refused.

- [A failed look was taken for no change](../bugs/a-failed-look-was-taken-for-no-change.md)
- [A suspended process admitted a leaver](../bugs/a-suspended-process-admitted-a-leaver.md)
- [A leaver used a suspended hub](../bugs/a-leaver-used-a-suspended-hub.md)
- [A closed database hid a dangerous grant](../bugs/a-closed-database-hid-a-dangerous-grant.md)
- [A failing group gave its new members a wider mapping](../bugs/a-failing-group-gave-a-wider-mapping.md)

## A removal was tied to other changes

**Cause.** It was part of one reload with everything else, so any unrelated mistake refused it or rolled it back.

**Rule.** Take access away first and by itself. That stands even if the rest is refused.

- [A removal on a hub waited for other things](../bugs/a-removal-on-a-hub-waited-for-other-things.md)
- [An SQL file kept a person's access to a hub](../bugs/an-sql-file-kept-a-persons-access-to-a-hub.md)
- [An unreadable password held up a removal](../bugs/an-unreadable-password-held-up-a-removal.md)
- [A refused reload gave a person a wider role](../bugs/a-refused-reload-gave-a-wider-role.md)
- [A refused reload ignored a narrowed filter](../bugs/a-refused-reload-ignored-a-narrowed-filter.md)
- [Going back let a removed person in](../bugs/going-back-let-a-removed-person-in.md)

## An older file brought something back

**Cause.** Nodes took any well-formed file, or compared only part of its state.

**Rule.** Each machine remembers what has been revoked or removed, and refuses a file that undoes it.

- [An old key file undid `revoke --everything`](../bugs/an-old-key-file-undid-a-revocation.md)
- [A delivery undid `revoke --everything`](../bugs/a-delivery-undid-revoke-everything.md)
- [An older site file undid a removal](../bugs/an-older-site-file-undid-a-removal.md)
- [A second `prepare` undid a `REVOKE`](../bugs/a-second-prepare-undid-a-revoke.md)

## A harmless change ended sessions

**Cause.** Any change to a role or a catalog counted as a loss of rights.

**Rule.** Compare what each reader could do before and after. Test the harmless change beside the harmful one.

- [Readers who lost nothing were shut out](../bugs/readers-who-lost-nothing-were-shut-out.md)
- [Harmless commits ended all sessions](../bugs/harmless-commits-ended-all-sessions.md)
- [An owner's harmless loss shut readers out](../bugs/an-owners-harmless-loss-shut-readers-out.md)
- [A dropped column ended an audit](../bugs/a-dropped-column-ended-an-audit.md)
- [A later expiry or a higher connection limit ends an audit that holds replay back](../bugs/a-later-expiry-ends-an-audit.md)
