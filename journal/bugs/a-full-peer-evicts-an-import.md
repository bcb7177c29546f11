# A full peer evicted an import as it fetched it

**Found by** reading the fix for imports, and shown by a model-written test. `import` exited 0 at one receiver, and a mirror that followed only a full peer stayed at its gap. Simulator seed 43002382, with `--clones 100`, met it too and is pinned.

**Cause.** The peer took those frames for any others, evicted them before its mirror had read them, and never asked again. For the same reason a mirror halted for WAL that a larger peer held all along.

**Fix.** A receiver asks its peers for WAL from before what it has evicted only where a mirror waits, and admits that through the window of an import. Nothing is remembered, so the mirror may be down during the import.
If the importing receiver is full too, the peer stands in for its mirrors. It asks at their hole even while that WAL is not there, and says how far it needs nothing more.

**What failed.** With both receivers full, the importer took the peer to have stored all that it was given, and evicted the rest. Once it no longer did, it waited for a peer that had finished.
A mirror's look ahead for changes of rights also counted as a reader, and held each windowful for 2 s: under 1 MB/s. That slowed direct imports too.
WAL that a mirror cannot use would have made all later WAL count as needed, and so kept copies out. A position that leads only to a gap no longer counts.

**What lost.** `import` could offer the file to each of `channel.peers`. But that lists whom a receiver asks, and not who asks it.

**Cost.** Each fetch updates a small map. A receiver asks a peer again after 20 ms, and backs off to 250 ms, where it used to wait 250 ms at once.

**Left.** A peer's stopped mirror was not known, [until peers told of theirs](an-import-forgot-a-stopped-mirror.md).

**Tests.** `test_import_through_a_peer.py`, `RetentionTest`. The first test had a larger peer that still held the gap, which now heals with no import. That is a case of its own, and the others have both receivers evict the gap.
