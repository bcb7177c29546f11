# A copy on disks

## The problem

`pgdiode plan` forecasts 385 hours for a first copy of 2 TB on a link of 10 Mbit/s, and 22 hours at 100. On the plant, `export` could write only WAL.

## Who reads the plant

These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The command takes a base backup by itself | A copy is a database only with the run that carries its WAL. Only the sender can tell that this run has not broken, that no database was made by file copy meanwhile, and that the log has left. All of that would be written twice |
| The sender writes the disks | Its service may write only in its own directory, and a disk that hangs would hang in the process that ships the log |
| **The sender takes its usual passes, and hands the frames to the command** | Chosen. Resuming, the rate limit and giving way to `DROP DATABASE` came with it, and the mirror sees the one format that it knows |

A backup cannot wait for long while somebody changes a disk, since the sender must keep reading it. So the command ends when its disks are full, and the next run is another pass, which reads the plant again.
Disks that are mounted together cost no second reading.

A disk that comes back from the corporate side is the one way into the plant. So the command reads nothing from a disk, and each part is a file that did not exist. The price is that it cannot tell that an earlier disk has been erased.

## Who keeps the copy

| Option | Verdict |
|---|---|
| Always store it in the receiver | A site with a thin link may have a receiver that is smaller than the copy |
| Always pass it on to the mirrors | Each mirror reads the disk by itself, and no peer, vault or later mirror gets the copy |
| Store it in a window that follows the slowest mirror | One reading of the disk, but the receiver would need to know how much each mirror has made durable |
| **Store it from its start while there is room, and pass on the rest** | Chosen. An import of WAL does the same |

An import of WAL checks the whole file before it offers any. That would halve a copy's speed, and every frame is sealed and signed by itself. So the command reads only each part's first frame, and scans only the last part of a pass or a disk.

## What failed

- The first resumed export did not fit on its second disk. A piece counts only once the log has been shipped past the commits of its time, and on 10 Mbit/s that is seconds, or tens of megabytes, later. When the command ends, the sender now waits up to 30 s for the log.
- The first guard against an unmounted disk left 5 GB of the plant's own disk free, which is nothing on one machine and everything on another. It now takes half of what is free.
- A receiver that is full of the copy's own WAL has no room for the copy, and a halted mirror takes none until it is told to. So for a reseed, the order comes before the import.

## Measured

`scripts/bench-copies --disk DIR --noise --megabytes 1000` exports and imports 992 MB that do not pack, three times, with `copy.max_mb_per_s = 1024`. The plant, the disk and the receiver shared one virtual disk, which `dd` wrote at 710 to 1,160 MB/s.
The machine had 32 cores and a load average of 70 to 170 from other work, so the processor times, which are of the busiest thread, say more than the rates.

| | MB/s | Processor seconds | Which would allow |
|---|---|---|---|
| Export, with its checkpoint and the wait for its WAL | 48 to 175 | 1.3 to 1.5, to sign and send | About 700 MB/s |
| Import, first version | 81 to 122 | 4.4 to 4.9 in the command | About 210 MB/s |
| Import | 117 to 147 | 1.9 to 2.0 in the receiver, and 2.8 to 3.0 over the command's two threads | About 500 MB/s |

The first version's command spent most of its time in the kernel. It asked for 64 MB of read-ahead again with every batch, and its batches of 4 MiB were just large enough for the allocator to map each afresh.
Those two were mended together with a thread on each side that reads or stores while the other uses the channel, so we have no figure for each alone.

The target was 80% of the slower disk's speed. On this disk and under this load it is missed by far, at 5% to 17%. By the processor times it would be met for a spinning disk, and missed for a disk of over about 600 MB/s. Neither was measured.
