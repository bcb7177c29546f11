# The proof leaves out other indexes, and what sessions have cached (open)

**Found by** a model-run reading of the manual's exceptions. Both need a page that is wrong under the right checksum and LSN, as one rot in 65,000 is. No fix was built. These are the designs, and what stopped each.

**A GiST, GIN, SP-GiST, hash or BRIN index** with such a page misses rows, and no sibling is asked about it.

- Comparing them needs a mask for each kind and version, of all that replay does not restore. PostgreSQL's own masks serve only to compare a page just after its record, not two disks at rest.
  Some of these pages have no true LSN, or change with no record, as BRIN's flag for evacuation and GiST's hints do. One byte too few in a mask withholds that index on every mirror at once.
- A patch's digest covers the pages that have a mask, so the plant and the mirrors would have to agree on the set, across releases.
- Not using such indexes is safe, but turns a lookup into a scan of the table.

**A session's cache** keeps a row of a catalog from before its page was in doubt, such as a label of an enum, until the session ends.

- Emptying each reader's caches as a page is withheld would cure it. That must come after the page has left the buffers, and before the next statement is planned, and the library's check runs after planning.
  It would also recur each time that replay reads the page.
- Ending all sessions is simpler, but a doubt reaches the sound mirror too.

**Since then,** [BRIN and SP-GiST are compared](../comparing-brin-and-spgist.md). Hash, GIN and GiST remain.

**Tests.** `test_damage_that_the_proof_leaves_out.py`, which is expected to fail.
