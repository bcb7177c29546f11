# A mirror served pages that it knew or suspected to be wrong

**Found by** a model-run reading of the manual's exceptions. Three cases gave wrong rows with only a warning: a page on which two mirrors differ, a visibility bit that the manifest contradicts,
and damage to `pg_xact` that a sibling had found too and was rebuilding for.

**Cause.** The only choices were to serve or to close, and a cause that all mirrors share must not close them all.

**Fix.** The ledger lists withheld pages. The library fails a reader's read of one. Before and after each statement, a session also makes any buffer that holds one invalid, as a failed read would leave it.
A map's pages read as empty and are zeroed in the buffers. Where the ledger cannot single the damage out, every reader's statement fails until the sibling's rebuild decides.
Both the pages and what the witnesses said are saved, since a restart used to clear a mirror.

- A restart to empty the buffers was the first idea. It does not do: on a plant without checksums a vacuum has replay read the page again, and it ends every session on every mirror.
- That vacuum also moves the page's LSN, after which no witness spoke of it. A page in doubt now keeps its old LSN in the dispute while its digest is the same.
- A map that has been hidden stays so until the next start, since replay does not clear a bit that it cannot see.

**Cost.** Availability. Of two mirrors that differ, the sound one also fails queries of that page, until a base copy or a third mirror decides. A mistake in the manifest about a log would fail all queries on all mirrors for one rebuild.
With nothing withheld, a read and a statement each load a few more words.

**Left.** A bit that comes wrong in the plant's WAL is known only once the standby writes that page.
A session [keeps what it has cached](damage-that-the-proof-leaves-out.md) of a catalog's page.

**Tests.** `test_pg_withheld.py` and `DisputesTest`.
