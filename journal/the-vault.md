# The vault

## The problem

A mirror repeats a bad `DELETE` within milliseconds, and there was no way back. The corporate side already receives all that a backup needs, signed by the plant.
The targets were 0.7 of pgBackRest's bytes, a year's catalogue that opens in 2 s and 100 MB, and a keeper whose p99 lag stays under 3 s.

## Why not the spool

On synthetic spools, each file cost 430 bytes of memory, and 12 µs at a start if cached or 126 µs if not. A year at 50 MB/s is 12 million files: 5 GB, and 2.5 to 26 minutes.
Spools are not sealed, and their files change. The vault keeps one summary for each 1,000 files. A made-up year of 3.4 million files opened in 0.15 s and 33 MB, and in 0.56 s at a load average of 72.
A lookup took 0.13 s and 0.49 s. The files were in memory.

## Bytes

In [three runs](../docs/performance.md#the-past), the vault took 0.58 to 0.59 of pgBackRest's bytes with zstd at level 3, and 0.68 at level 9.

| Change | Gain by itself |
|---|---|
| The signed copy is the first snapshot: lists point into its frames | A second base, which was 413 MB in the prototype |
| Rows of one length are stored by columns, as differences | 70 MB of a table packed to 10.9 MB for 15.5, and 51 MB of its index to 6.4 for 9.9, at 400 to 570 MB/s. Level 9 of zstd gave only 13.9 and 8.8 |
| Pages are compared under their mask | Not measured by itself. It matters for a mirror that did not grow from that copy, whose hints differ |

The base is larger than pgBackRest's at level 9, and must stay so: the plant has signed those very bytes.

Pages that changed after a snapshot's redo point could be left out, since the WAL has their images. That was not done. A plant without checksums logs no image
when it marks a page all-visible, though the mirror moves its LSN, so the LSN does not prove that an image follows.

## Which pages to read

The page map's tags have 15 bits, so one change in 32,768 would be missed. Stamps alone read a whole gigabyte for one changed page. So a snapshot unpacks the vault's own WAL since the last,
whenever that is less than the changed files, and reads only the MiBs that it names. That needs no state but the knowledge that the standby has not been restarted, since a repair changes files without WAL.

## Time

Frames' own times were rejected by the prototype: after a stop of the sender they pointed 82 MB too early. A list of all commits would cost about 5 bytes each, so the vault keeps the running maximum for each block, and unpacks one.

The first rule for a clock that leaps ahead let the skipped times mean the moment of the leap, unless another stretch had them. Writing its test showed the fault: once the clock is put right,
every future time lies in the leap, and would have been answered with old rows. Now a later step back takes those times away.

Expiry could have asked the plant's clock, the mirror's, or both. It asks neither, and counts the time for which a mirror has run. That is one rule, and errs only towards keeping.

## Pins

A file that names a pinned snapshot would outlive a killed restore, and cannot be written to a read-only copy. A shared `flock` on the snapshot has neither fault.

## A missing snapshot

Nobody named a lost snapshot, and the next expiry removed its data files, so putting it back would not have helped.
Each snapshot could name the one before it, but that misses the newest, and the chain breaks when copies are thinned to one a week. A list of all would be a file that changes.
So each has an empty receipt in another directory, which expiry removes first. Vaults without receipts still open.

The existing tests caught two false alarms in the first attempt. A copy and a snapshot of the same positions sort differently by name and by value.
And with failed syncs and power cuts a receipt came back, since the directory was synced only when the receipt was still there.

## A disk that hangs

The vault's threads were joined at each stop and each change of database. With the vault's disk stalled, a reseed after a fork was not live after 120 s.

| Option | Outcome |
|---|---|
| Leave the hung thread behind | Not built. It would wake with references to a database that is gone |
| A time limit on every call | Not built. A slow sync of 256 MB would fail each time, with no stop in sight |
| **Each call on a thread that owns its arguments, with a deadline only after a stop request** | Chosen. It costs a thread and a copy for each block |

`Exists` cannot fail, and a false answer would make a listing look empty. So once a thread has abandoned one call, all its later calls fail too.

With that change, three minutes at 80 MB/s of WAL gave the keeper a p99 lag of 0.31, 0.31 and 0.28 s, and its sibling the same, at load averages of 24 to 31 on 32 cores.
The vault took 0.42 to 0.44 cores, without its system calls. Earlier runs gave 0.78, 0.40 and 7.8 s at load averages of 72, 103 and 523, where the sibling had 0.75, 0.41 and 5.9 s.

## What failed

- With power cuts at random, one seed in 25 brought back an expired WAL file without its context. The scrub then assumed segments of 16 MB, and called expired files missing.
- The test of damage first expected a missing snapshot to be named. Nothing referred to a snapshot, so that could not be told from its expiry, until there were [receipts](#a-missing-snapshot).
- Snapshots first read the standby's files directly. After one lost write on the mirror's disk, a restore gave 100,001 rows for 99,901, with no error. They now read through the page map's check.
- A period first went on only if the mirror had its last byte from the same run. A restarted sender's run overlaps the old one, so a rebuilt mirror sometimes stored the whole database again. The digests now decide.
