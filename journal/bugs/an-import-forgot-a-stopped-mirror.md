# An import exited 0 and left a stopped mirror at its gap

**Found by** a model-run test of the operator's tools, for a receiver that had restarted, and by reading, for the mirror of a peer. The WAL passed through a full receiver for the mirrors that ran, and was evicted.

**Cause.** The end of an import judged only the mirrors that had asked this process.

**Fix.** A receiver starts from the mirrors' last statements, which it already stored, and tells a peer of its mirrors whenever it asks for the catalog.
A statement can lie before the mirror's tip, and so before the export. So a silent mirror that is before an import counts as needing all of it. `import` then serves the others, fails and names the `--from`.
To keep the WAL is not possible, since it is larger than the room.

**Cost.** A peer's request grows by about 30 bytes for each mirror, which 0.3.0 ignores. An import that fails takes up to 3 s longer for each pass, since a peer's word may be on its way.
A restart gives a mirror that was not yet taken for retired another 10 minutes. Whether it was is judged by the mirrors' clocks.

**Left.** A receiver does not store what its peers said. If it restarts while a peer is down, or the peer is of 0.3.0, that peer's mirrors are not known. Nor is a mirror that has been silent for 10 minutes, by design.

**Tests.** `test_import_after_a_restart.py`, `test_import_through_a_peer.py`, `RetentionTest`.
