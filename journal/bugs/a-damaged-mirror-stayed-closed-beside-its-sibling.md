# A damaged mirror stayed closed beside its sibling

**Found by** the recorded runs beyond memory, and a model-run test of damage and repair.

**How it showed.** One bad page closed a mirror for good if its sibling was halted at a gap or was damaged too, or was away for a moment while the disk had no room for a second database. Pages that had been vacuumed since the last restartpoint, or the lost file of a small busy table, cost a new database.

**Cause.** A repair borrowed the database by the rule for a whole copy, which no halted mirror passes. One failure ended all attempts. A page that was newer than the redo point was left to replay, but a vacuum on a plant without checksums logs no image.

**Fix.** A repair has its own rule for lending, and is tried every two seconds beside the rebuild. If pages were found empty or missing, it takes newer pages for them too. A damaged mirror lends only if its damage is to a table or an index, and its redo point has reached the asker's. A repaired database is in service again, so it opens at a gap.

A mirror that withholds a page neither gives nor takes pages. Before, a repair made it forget the doubt, and it then answered from that page until the next comparison.

**Cost.** If the plant has changed the lost pages and also made a database by copying files since the redo point, the start's check refuses those pages, and the mirror rebuilds. A repair that succeeds discards the build beside it.

**What failed.** Lending any page that passes its checksum is too wide, since a stopped standby's page can be older than the asker's redo point. Asking for WAL only up to a page's LSN would help a mirror that is far behind, but hints can be newer than that LSN, so that limit stays.

The first fix took every newer page of the file, and a model-run trial of the fix found four faults in that. A sibling's rot under a right checksum replaced a sound page, and a query lost a row. A damaged sibling with two swapped files gave another table's pages. One bad page cost a rebuild after the plant had copied a database. A frozen third mirror was awaited for each MiB. Now sound pages stay, a damaged lender is distrusted in all its files, and one repair remembers who was silent.

**Test.** `tests/e2e/pages/test_repair_goes_on.py` and `test_repair_spares_sound_pages.py`.
