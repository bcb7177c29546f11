# A page that is torn just after a vacuum costs a rebuild (fixed up to PostgreSQL 18)

**Found by** model reasoning while the manifest was written (K30). A test showed it with `kill -9` and one changed hint bit. No real power cut has torn a page.

**How it shows.** The plant has no checksums. The mirror loses power within seconds of replaying a vacuum, and one of those pages is half written. It halts with `damage` and rebuilds, with readers shut out.
With `full_page_writes` off, any torn page does that.

**Cause.** The WAL has no image of a page that is only made all-visible, but the standby gives it a new LSN and checksum, and the write carries readers' hints in other sectors.
Such a page is mended only by a CRC without hints, which is taken at the next review and saved after that. The standby may write the page first.

**Fix.** Replay [no longer writes such a page](../only-the-maps-half.md), which `test_pg_files.py` checks. PostgreSQL 19 still does, and `full_page_writes = off` remains. These had been weighed before:

| Option | Why not |
|---|---|
| Give the page a fresh checksum | It would pass rot for sound, which is a wrong answer in place of a rebuild |
| Try the hints until a checksum fits | Among so many, one fits any page's 16 bits |
| Hold the WAL back until the CRCs are saved | Each vacuum would put reads and an fsync on the live path |
| Write such pages without hints | The page on disk has the hints that the base copy or the last write gave it, so the sectors still differ |
| Have the standby's library make the CRC durable before it writes the page | This would work. It needs a new file and a sync in the path of buffer writes, and was too large to test in the time left |

With `full_page_writes` off, only a second copy of each written page would do.
