# A database that was made again put sound pages in doubt

**Found by** model reasoning while the proof was written (K33), and left then because one witness closed nothing. Since pages in doubt are withheld, it failed queries on both of two sound mirrors.

**How it showed.** A database has a vacuumed table. One mirror is cut off. The plant drops the database and makes it again with `STRATEGY file_copy` and the same `OID`.
Both mirrors warn of `other bytes in page 0`, and queries of that table fail with `Input/output error` until the second has caught up.

**Cause.** A reading of a page was taken to hold from its LSN on. A file copy brings a page with an old LSN to a path that held another. The dropped page, all-visible and with a later LSN, then looked like the same page after a vacuum.

**Fix.** A reading holds only from when its page was at that path.

- A mirror that replayed the copy knows when, from the manifest's entry for `PG_VERSION`. It reports older pages as of that position and as all-visible, which already means a later LSN with the same content. No format changes.
- Between the copy and the next restartpoint its disk may hold either database, so it gives no reading of that one. It gives none at all until the manifest has the record.
- A base copy, and a mirror that grew from one, know of no earlier drop. So pages with different LSNs are compared only if both readings are complete up to both sides' base copies. Equal LSNs need nothing.

Asking the custody under its lock would have been shorter, but a sibling's question would then wait for the disk and for the custody's own questions to siblings.

**Cost.** The proof, and with it the seeding of a sibling, pauses for seconds after a database is made by file copy. A mirror that is behind a sibling's base copy does not compare vacuumed pages with it until it has caught up.
A page that is unchanged since its database was copied counts as a vacuumed one does, so mirrors that may share it are one witness.

**Left.** A 0.3.0 sibling does not report such a copy, so it can still raise the doubt while it is the one ahead.

**Tests.** `test_database_made_again.py`, whose two cases failed before the fix, and `PageProofTest`.
