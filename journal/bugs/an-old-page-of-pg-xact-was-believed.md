# Damage to an old page of pg_xact was served until it was found

**Found by** a model-run reading of the manual's exceptions. A flipped bit under a running mirror gave 0 rows for 1, as `live`. One in `pg_multixact` showed both versions of a row, and one in `pg_commit_ts` a wrong time.
A segment that was removed had replay go on with a page of zeros, so that earlier commits vanished. Rot that leaves the file's times alone waited for the scrub.

**Cause.** These pages have no checksum and no LSN, and [the ledger](a-standby-believed-its-disk.md) knew only those that this start had written.

**Fix.** After each start the mirror checks every segment against the manifest, and puts a hash of each page that it read into the ledger. A compare-and-swap lets the standby's own write or removal win.
A base copy cannot be compared while it is replayed, so its newer segments are held to what they were before the start. A segment of which the ledger knows a page may not be missing.

**Not chosen.**

| Option | Why not |
|---|---|
| Take the hashes from the manifest | It has only a CRC of old segments, and cannot say how far an unsettled page has got. A mistake of its own would also refuse sound reads on all mirrors |
| Check before the standby starts | That needs the WAL since the restartpoint, since a clean stop does not write the last commits. Commit times can also be gigabytes |

**Cost.** Each start reads these logs once, beside replay. The ledger takes 128 bytes for each segment of 256 kB. Neither is measured.

**Left.** Old segments of `pg_multixact` and `pg_commit_ts` are [checked after the mirror has opened](pages-that-the-ledger-lacked.md).

**Tests.** `test_old_pages_of_logs.py`, whose five cases each failed before, and `PageLedgerTest`.
