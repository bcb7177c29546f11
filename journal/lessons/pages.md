# Lessons: a mirror's files

PostgreSQL believes its disk. These bugs are the places where a mirror still did too, and the false alarms of the checks that stopped that.

## Data was served first and checked later

**Cause.** A background check leaves a time in which wrong bytes give wrong rows. Each kind of file that the check at each read did not know had the same fault.

**Rule.** [Check before first use, or stay closed](../checks-before-first-use.md).

- [A running standby believed whatever its disk gave it](../bugs/a-standby-believed-its-disk.md)
- [Damage to an old page of pg_xact was served until it was found](../bugs/an-old-page-of-pg-xact-was-believed.md)
- [Damage was served from pages that the ledger did not know](../bugs/pages-that-the-ledger-lacked.md)
- [A lost truncation brought rows back](../bugs/a-lost-truncation-brought-rows-back.md)
- [Rot in a temporary file gave wrong rows](../bugs/rot-in-a-temporary-file-gave-wrong-rows.md)
- [Rot in a copied time zone was served](../bugs/rot-in-a-copied-time-zone-was-served.md)
- [A database from a sibling was served before it was compared with the plant's copy](../bugs/an-heir-served-before-it-was-compared.md)

## A check learned its truth from the disk

**Cause.** Sums were taken from files as they were found, so damage that came first was signed in.

**Rule.** What a page must be comes from the signed WAL, the signed copy or [replay's memory](../sealing-from-memory.md), and never from reading it back.

- [A half-built copy was believed](../bugs/a-half-built-copy-was-believed.md)
- [A patch gave a rotten page a fresh checksum](../bugs/a-patch-gave-a-rotten-page-a-checksum.md)
- [Rot in a template was copied, and then trusted](../bugs/rot-in-a-template-was-copied.md)
- [A sibling's copy ignored seals](../bugs/a-siblings-copy-ignored-seals.md)
- [A restart took frames for durable that a failed sync had lost](../bugs/a-restart-took-lost-frames-for-durable.md)

## One fault voted twice

**Cause.** Witnesses were counted by address or by machine. Two of them can have their page from one disk.

**Rule.** A side has as many votes as it takes faults to make it wrong.

- [The plant's disk voted twice](../bugs/the-plant-voted-twice.md)
- [A sibling with two addresses voted twice](../bugs/a-sibling-with-two-addresses-voted-twice.md)
- [A mirror and a copy of its directory voted twice](../bugs/a-copied-mirror-voted-twice.md)
- [A mirror was its own sibling](../bugs/a-mirror-was-its-own-sibling.md)
- [A sibling's copy was never held against the plant's](../bugs/a-siblings-copy-was-never-held-against-the-plants.md)

## A doubt was dropped too soon

**Cause.** It was tied to a path or an LSN, while the bytes moved on into a later version, a cache, a copy or a snapshot.

**Rule.** [A doubt follows the bytes](../what-took-bytes-from-a-page-in-doubt.md), and ends only by evidence about them.

- [Any change released a page in doubt](../bugs/a-change-released-a-page-in-doubt.md)
- [A doubt does not follow a copied database](../bugs/a-doubt-did-not-follow-a-copied-database.md)
- [`COPY TO` missed a page that was withheld while it ran](../bugs/copy-to-missed-a-withheld-page.md)
- [A wrong page stayed in the vault](../bugs/a-wrong-page-stayed-in-the-vault.md)
- [A page in doubt spread when the sound mirror was damaged elsewhere](../bugs/a-doubted-page-spread.md)

## A sound page was called damaged

**Cause.** Two readings were compared that were not of the same moment, or the model of replay lacked one of PostgreSQL's ways to write a page.

**Rule.** Compare only what is settled on both sides, and go by the records and not by a setting. [A cause that all mirrors share must not close them all](../no-false-alarm.md).

- [A sound sibling's copy was called damaged](../bugs/a-sound-siblings-copy-was-called-damaged.md)
- [A database that was made again put sound pages in doubt](../bugs/a-database-made-again-was-doubted.md)
- [`full_page_writes` was switched off unseen](../bugs/page-writes-switched-off-by-a-restart.md)
- [A new database took over the old one's doubts](../bugs/a-new-database-took-over-old-doubts.md)
- [A mirror served pages that it knew or suspected to be wrong](../bugs/a-page-in-doubt-was-served.md)
- [A catalog's page in doubt closed both mirrors for good](../bugs/a-catalog-page-in-doubt-closed-both-mirrors.md)
