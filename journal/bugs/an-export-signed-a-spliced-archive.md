# An export signs a segment that another server has overwritten (open in part)

**Found by** a model-run test of the fixes for exports.

**It shows** as a mirror that is `live` with a row of a drill. A cold backup was started with the plant's `archive_command`, a plain `cp`, and overwrote one segment.
Its last record began where the plant's had, so the plant's next segment linked up with it.

**Cause.** `export --wal-dir` compared the files with one shipped point, after the range. A point's digest reaches back to the last commit before its segment.
That proves all earlier WAL of one server's log, but a directory can hold files of two. And the files were read again for signing, so they could change after the proof.

**Fixed.** Each segment of the range that the sender's spool still has is compared with it, and what is signed must be the bytes that the proof read.
It costs one more SHA-256 of the range.

**Fixed later: WAL that the sender shipped and has evicted.** Its spool appends the last point of each segment to `digests`, and the proof compares every such point that it passes.
That costs 76 bytes and one more fsync for each WAL segment, off the commit's path, and at most 10 MB beside the quota. The points only refute: the proof must still lead on to WAL in the spool,
since an old point may be of a history that the plant left unseen. They cover the last 65,536 segments at least. They do not cover what 0.3.0 shipped, or the present timeline before a fork,
where the sender cannot tell how far back the histories parted.

**Open: WAL that no sender read.** No export can tell. Take two plants. In one the drill commits a row at 12:00:05 and overwrites the file, and in the other the plant itself
commits that row then. The archives are the same, byte for byte, since a record names the one before by its position alone. The senders were down, so their disks are the same too.
The same command must therefore sign in both or in neither. Only the primary's data pages differ, and those can be compared only after replay, as [a whole base copy](../../docs/failures.md#pages-that-differ) is.

| Weighed, and not built | Why |
|---|---|
| Refuse all WAL that the sender never read | It is the only cure that keeps every commit of a gap, and the test's sound case requires it |
| Refuse a segment that ends in a switch, where no CRC spans the joint | Any archive of a plant with `archive_timeout` is refused, and two equal bulk loads still link up |
| Ask the plant | Once its `pg_wal` is recycled, it keeps no digest of old WAL. `pg_xact` says "committed" in both cases, a page's LSN is the same in both, and a commit's time is kept only with `track_commit_timestamp`, which is off by default |
| Refuse a file whose birth is earlier than a commit in it | It finds `cp`, but not `rsync` or a copied archive, and refuses every file of `pg_receivewal` |

With an `archive_command` that refuses to overwrite, the plant's archiver stops at the drill's file, and `export` finds nothing that leads on.

**Tests.** `test_spliced_archive.py`, in which the unread segment is marked `open_bug`, `DigestLogTest`, and `WalFilesTest.AFileIsNotSignedIfItIsReplacedAfterTheProof`.
