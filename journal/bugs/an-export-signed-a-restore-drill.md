# An export signed a restore drill

**Found by** a model-run test of the operator's tools.

**It showed** as a mirror with a row that the plant never had. A restored backup had kept the plant's `archive_command`,
and the manual's cure for a gap exported from that archive.

**Cause.** `export --wal-dir` took the highest history file for the plant's timeline, and the first segment listed for its cluster.

**Fix.** Both come from the sender's ledger and spool. Before it signs anything, `export` reads on to the nearest WAL that the sender shipped
at or after the range's end, and compares as a mirror would. So a clone on the plant's own timeline is refused too.
It costs a second reading, and a range beyond what was shipped is refused. A sender that has never shipped has nothing to compare with,
and takes only a directory with one timeline.

The first idea needed the segment in which the sender's next frame lies, which an idle plant has not archived. That frame's digest of the segment before is tried first.

**Tests.** `WalFilesTest`, `tests/e2e/exports/test_signed_history.py`.
