# A running standby believed whatever its disk gave it

**Found by** a model-run test of the mirror's files. One of two mirrors lost a write, and replay changed that page again, which gave it the right LSN and checksum.
It answered 99,999 rows for 99,899, as `live`, through three scrubs. A zeroed page in a large, busy file was served until the scrub came, and so was damage that all mirrors shared.

**Cause.** Files were only checked afterwards. The manual said that a check at each read would take a change to PostgreSQL, but the preloaded library sees every `pread` and `pwrite`.

**Fix.** `PageLedger` is memory that the mirror shares with one postmaster. The library notes each write, cut and removal there, and fails a read or a look at a file's length that contradicts it.
For pages that this start has not written, the mirror copies in the manifest's tags, once. A refusal condemns nothing by itself: the usual check decides whether it is damage, and otherwise the standby restarts.
So a false alarm would cost a restart and no rebuild. Whatever is doubtful counts as unknown: a failed write, a removed file's old descriptor, a page that the manifest is unsure of.

- Files are known by their paths. By inode, one that was replaced would pass.
- Only replay adds a relation's file, so no lock is needed, and a frozen process holds up nobody.
- PostgreSQL changes a page of `pg_xact` and its kin while it writes it, so the library writes a copy.
- A page that replay is about to read may be as the manifest last settled it, or newer. Leaving those unknown would have let a vacuum's record give an older page a new LSN after a restart.
- At first a new database got its tags only at the first review after it was consistent, up to 2 s after it had opened. A test on an idle machine fell into that. It now gets them before its standby starts.

**Cost.** 256 MB of memory for each TB, and 512 MB for each TB written since the start. A hash of 16 bytes for each page read or written, and no further system call.

**Left.** [The manual](../../docs/limits.md#what-no-mirror-could-know) lists what the ledger does not know. A wrong visibility bit in the plant's WAL is never read from the disk, so this cannot catch it.
The proof by the plant still takes only whole copies, but a lost write no longer needs it. For a page that is wrong under the right checksum and LSN that is still open, and
`test_a_patch_that_holds_the_page_shows_a_lone_mirror_that_it_is_wrong` is expected to fail.

**Tests.** `test_pg_reads.py`, `test_lost_writes.py` and `PageLedgerTest`. The tests of the proof can no longer have replay launder a lost write, so they forge a page with the right checksum and LSN.
Once, each version's own regression scripts ran on the plant, with and without checksums, while the mirror was killed and a reader swept all relations through 16 MB of buffers. No read was refused in those six runs,
nor in short first copies under churn on each version.

Later, 65 first copies broke no verdict: `scripts/chaos --first-copies 1 --copy-seconds 20 --wal-mb-s 15 --buffers-mb 32`, seeds 20001 to 20052 and 20061 to 20073, on 14, 15 and 18, half of them without checksums.
Only the last 13 had their logs searched for refusals, and had none. Nor did 30 kills under churn after which half of the relations' blocks that had changed since the restartpoint were put back.
Real power cuts, 100 first copies and the cost at peak have not been run.
