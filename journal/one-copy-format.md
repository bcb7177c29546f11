# One copy format, checked as it arrives

## The problem

With 18.5 GB on a disk of 250 MiB/s, one pass over the database takes 71 s. A first copy took 200 s, of which 69 read the finished copy again and showed no progress.
A sibling's copy took 328 s: 112 to copy, 85 to check it against the manifest, 42 to replay and 85 to compare it with the plant's copy. It was one tar stream, capped at 256 MB/s,
and any restart of either mirror threw it away. At 1 TB that is four hours without a restart.

## How a sibling reads its files

| Option | Verdict |
|---|---|
| `BASE_BACKUP` on the standby, cut into pieces, with old pages left out as the plant does | It saves the network, but a later pass reads everything again on both machines. Where the disk is the limit, that resumes nothing. And without a rate limit the server's process never sleeps, so replay of `DROP DATABASE` waits for a file of 1 GB |
| The mirror reads the files itself, in backup mode, and skips those that the manifest says no WAL has written | It works across different siblings, but rests on our model of PostgreSQL |
| The same, but it skips files whose inode, size and change time are as they were | **Chosen.** The mirror trusts those stamps at every start already, and equal stamps mean equal bytes whatever the history |

A file whose stamp has changed is read again, and costs only its new pages, by the digests that the plant's later passes use. No digest covers hint bits, and the sibling may have been put back to
another history meanwhile, so those pages lose their hints. Only main forks are skipped: maps and SLRU segments always come again.

The simulator found a case that the first design missed. A sibling that has itself been rebuilt or restored has older pages than those held, so their digests failed. A file is now sent whole if the redo point has gone back.

The stamps are of one machine. So a new mirror waits for the sibling that it began with, for as long as the last attempt took and at most 5 minutes, before it starts afresh from another source.

With the tar stream gone, nothing wrote a tar archive but the sender, which wrote one in memory only to parse it again. It now passes on the entries, and the writer is deleted.

## When the copy is read back

| Option | Reads for each byte written | What it would miss |
|---|---|---|
| At the end, through the page cache, as in 0.4.0 | 1, after the copy. Less if the copy fits in memory, and then the disk is not checked at all | |
| Never: take the page tags from the pieces in memory | 0 | A bad write would be found by a 16-bit checksum when a reader or the scrub met it, and a reseed would by then have removed a sound database |
| Each file once it is synced, past the page cache, on a second thread. **Chosen** | 1, beside the writes | Nothing. A file whose stamp changes afterwards is read again at the end |

The choice costs time on a disk whose reads and writes share one budget. There the limit is two passes, and not one.

For a sibling's copy the same reading gives the tags to hold against the sibling's manifest. A file that agrees in every page, and that none of the copy's WAL writes, gets its stamp, and the first start
does not read it. Files that the WAL does write are checked by that start as before, since only the traced WAL can tell which of their pages may differ.

## Measured

`scripts/bench-copies --megabytes 60 --builds 22`, with 1.08 GB, three times alternately with 0.4.0. The machine was overloaded and its disk read about 1 GB/s, so the times say little, and the counts are what matters.

| Source | Release | Read for the check after the copy's end | Read, for each byte | CPU seconds for each GB | Live after |
|---|---|---|---|---|---|
| Plant | 0.4.0 | All | 1.04 to 1.12 | 3.9, 3.9, 5.0 | 7.3, 7.3, 5.9 s |
| Plant | New | 35, 0, 26 MB | 1.00 | 3.7, 4.3, 4.1 | 5.6, 7.7, 5.8 s |
| Sibling | 0.4.0 | All | 2.03 to 2.15 | 9.8, 9.3, 8.6 | 17.9, 18.0, 14.1 s |
| Sibling | New | 60, 14, 110 MB | 1.99 | 8.8, 9.8, 8.8 | 17.7, 17.7, 12.1 s |

So the work is the same, but the check no longer follows the copy. On the capped disk that should turn 200 s into about 135, and 328 into about 240. Neither was measured, and both miss the target of 120.
What is left is the 105 s in which the plant's copy arrives, replay, and for a sibling the comparison with the plant's copy, which still reads everything before the mirror opens.

## The question for separate machines

Do those estimates hold for 18.5 GB under 20 MB/s of WAL, on mirrors with 4 GB of memory and disks of 250 MiB/s and 3,000 IOPS? One machine cannot cap a disk, so this takes a plant and two mirrors.

| Seconds from the mirror's start | Copied | Checked | `live` |
|---|---|---|---|
| From the plant | 80 | 85 | 94 |
| From the same copy, which the receiver by then held | 75 | 80 | 102 |
| From a sibling | 87, 103 | 92, 107 | 107, **206** |

So the estimates were too high, and copying is near its limit of 71 s. We did not find why the last run took 99 s to catch up. To make a mirror choose its sibling, we deleted the copy from the receiver's spool,
so those runs may leave out the comparison with the plant's copy. At the end, both mirrors' tables equalled the plant's.
