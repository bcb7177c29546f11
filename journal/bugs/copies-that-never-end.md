# A copy that is interrupted more often than it takes never ends

**Open.** **Found by** reading the code. No first copy comes while the sender or the primary restarts, or the plant makes a database by file copy, more often than one reading of its files takes.

**Cause.** A later pass sends less, but `BASE_BACKUP` always reads from the start. A file copy's record says only "copy that directory", which is wrong if the source has changed by the time that it is read.

**Not tried.** For restarts, reading files by `pg_read_binary_file`, which needs a right to read all of the server's files, and a label of our own making.
For file copies, refusing only if the WAL between the record and the copy's end touches the source database. The sender and `FileCopies` would both have to trace that.

**Looked at again.** The sender cannot fix file copies alone: `FileCopies::Note` on a mirror, of 0.3.0 too, refuses any copy that spans such a record.
A mirror would have to hold its verdict until the copy's end record, and see every change to the source, by blocks, files, truncations and relation maps. One that it missed would be a wrong answer. No code was tried.

**Tests.** `test_copies_that_never_end.py`, which are expected to fail.
