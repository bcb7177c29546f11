# A full peer evicts an import as it fetches it (open)

**Found by** reading the fix for imports, and shown by a model-written test. `import` exits 0 at a receiver with room. A mirror that follows only a full peer stays at its gap. Importing at that peer too ends the halt.

**Cause,** by reading. The peer takes those frames for any others, evicts them before its mirror has read them, and never asks for them again.

**Weighed, and not built.** `import` could offer the file to each of `channel.peers`. But that lists whom a receiver asks, and not who asks it, and a full peer whose mirrors need none of it would fail the import.
The better cure is for the peer to admit a run that its mirror waits for through the window of `imports.cc`. No code was tried.

**Test.** `test_import_through_a_peer.py`, marked `open_bug`.
