# One WAL decoder, and one table for each major version

## The problem

Resource managers' numbers were written out in ten files, and 15 files tested the major version. A record's block headers had three parsers,
and a commit's lists had two. Nothing compared any of it with PostgreSQL's headers, so there was no list of what a new major version changes.

## Where the formats come from

| Option | For | Against |
|---|---|---|
| Compile the decoder against each version's headers, as the extension is | Nothing is copied | A sender would need a server's headers for every version that it may meet, and each decoder would exist six times |
| Link PostgreSQL's `xlogreader.c` | The server's own parser | One major version for each copy. It pulls whole pages through a callback, while we are given bytes that are cut anywhere |
| **Our own tables, checked by the extension's build** | One decoder, with no headers needed | A version is checked only where its headers are installed |

Only the third was built. `postgres/wal/format.h` has what all versions share, `versions.h` has a table for each, and `pgext/format_check.cc` asserts both.
Four flags of each table, three sizes of SLRU pages and `TwoPhaseRecordOnDisk` are in no header, so only tests with real servers check those.

Unpacking depends on how the packer splits a record, and the packer is not told the version. It now calls the same decoder with its two old guesses
at the flags of a compressed image. On over 400 MB of WAL from the regression suite and pgbench, some of it with LZ4 images, its output had the same size (29,719,974 bytes)
and hash as 0.4.0's. Alternating runs took 2.06, 1.80 and 1.69 CPU seconds before, and 1.69, 1.89 and 2.13 after, on a busy machine.

## Why a mirror still scans its WAL three times

The plan was one scan. But the three run at different positions:

| Scan | Position | Why there | MB/s on one core, three runs |
|---|---|---|---|
| `WalProver`: CRCs | The spool's tip | A damaged frame must be refused before it is stored. It runs on a draft that may be thrown away, and with no standby at all | 5,341, 6,138, 8,574 |
| `WalFilter`: locks and commits to hold back | What the standby asks for | It goes back at each reconnection, and is hours behind the tip during an audit | 1,731, 1,907, 1,922 |
| `WalTracer`: what the files must hold | From the standby's redo point | It runs before the standby starts, and later on its own thread, so that replay never waits for it | 1,275, 1,262, 1,099 |

The figures are for 400 MB of the regression suite's WAL on PostgreSQL 19, fed 256 kB at a time. Finding the records' bounds, which is all that
one scan would save, runs at 18,700 to 23,000 MB/s. So at 50 MB/s each further scan costs a quarter of a percent of a core. Merging the last two would
put the slowest on a commit's way to a reader.

`LogHasher` does scan at the prover's position, but only as far as the first commit of each segment. It starts afresh in each segment, so that a record
which straddles two is no anchor. That rule is part of the signed digest, which the sender and offline checks compute with the same class, so it stays.

## What PostgreSQL 19 changed

The expected changes were pruning records that set the visibility map's bits, multixact offsets of 64 bits, and the fields of `pg_control`.
A comparison of the headers and of `heapam_xlog.c` found two more:

- `XLP_FIRST_IS_OVERWRITE_CONTRECORD` moved from 0x8 to 0x4, which earlier versions set on most pages to mean something else. The sender would have refused
  the WAL after a crash within a record. The scanner now takes the table from each page's magic number.
- `COPY FREEZE` sets the map's bit in its own record, with no other record after it.

## The records of a two-phase state file

The extension takes prepared transactions' locks when a standby starts from a shutdown checkpoint, and so has to walk these records.
`twophase_standby_recover_callbacks` is exported, but nothing in the server calls it. The only walker is the static `ProcessRecords()`. Of its callers, one ends
the transaction, and the other, `RecoverPreparedTransactions()`, ends recovery for it. So the layout stays ours, with the other formats.
The walk must now end exactly at the file's last record, or the start fails.

## Stamps that set no bit

From 17.11 and 18.6 on, a record that clears a bit of the visibility map stamps the map's page, and may bring an image of it. Index-only scans took any new stamp
for a new bit, so after one update a scan of 500,000 entries touched 500,450 pages instead of 449.

| Option | Against |
|---|---|
| Hide the map's block from the redo function, which then clears the bit in the old way | 19 has no such path |
| Put the old LSN back after replay | The files would differ from a stock standby's |
| Ignore stamps by the kind of record | An image can bring a wrong bit from the plant's disk |
| **Compare the page before and after, and note in shared memory that the stamp added no bit** | A copy of 8 kB for each such record, which comes once for each all-visible page that is changed |
