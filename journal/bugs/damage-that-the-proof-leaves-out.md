# The proof leaves out other indexes, and what sessions have cached (open)

**Found by** a model-run reading of the manual's exceptions. Both need a page that is wrong under the right checksum and LSN, as one rot in 65,000 is. These were the first designs, and what stopped each.

**A GiST, GIN, SP-GiST, hash or BRIN index** with such a page misses rows, and no sibling is asked about it.

- Comparing them needs a mask for each kind and version, of all that replay does not restore. PostgreSQL's own masks serve only to compare a page just after its record, not two disks at rest.
  Some of these pages have no true LSN, or change with no record, as BRIN's flag for evacuation and GiST's hints do. One byte too few in a mask withholds that index on every mirror at once.
- A patch's digest covers the pages that have a mask, so the plant and the mirrors would have to agree on the set, across releases.
- Not using such indexes is safe, but turns a lookup into a scan of the table.

**A session's cache** keeps a row of a catalog from before its page was in doubt, such as a label of an enum, until the session ends.

- Emptying each reader's caches as a page is withheld would cure it. That must come after the page has left the buffers, and before the next statement is planned, and the library's check runs after planning.
  It would also recur each time that replay reads the page.
- Ending all sessions is simpler, but a doubt reaches the sound mirror too.

**Since then,** [BRIN and SP-GiST are compared](../comparing-brin-and-spgist.md), and so are hash, GIN and GiST indexes.
Their masks follow PostgreSQL's own. A primary and its standby agreed on every such page on versions 14 to 18, after splits, vacuums and a copied database. That is seconds of load, and no soak.

**What failed.** A GiST page that has not changed since the index was built can have the LSN 1, which does not say from when it is. It is not compared, nor is a table's page with the LSN 0.
A sequence cannot be compared with the plant, which changes it without WAL. Nobody but an extension knows which of its bytes count.

**Seals** cover those. When the mirror first checks such a page, it keeps a CRC of the head, and one of the whole page. The scrub then finds damage that passes the 16-bit checksum.
That costs 8 bytes of the page map for each such page. Damage from before the first check is still never found.

**Seals for all pages** were considered and not built. The page map would be five times as large. Two mirrors also write a table's page with different hints,
so one in 65,000 of the pages that change during a sibling's copy would be false damage. Nor can the WAL give a wider check, since a record does not say what its page will hold.

**Tests.** `test_wrong_index_pages.py`, `test_sealed_pages.py` and `page_mask_test.cc`. `test_damage_that_the_proof_leaves_out.py` shows what is left, and is expected to fail.
