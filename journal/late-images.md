# Late images

[The manual](../docs/internals/waypoints.md#making-one) has the design.

## The problem

Replay copied each hot page into a ring as it first changed it after a draft. All 20,000 leaves of the standard load come within 50 ms, and one core packs them in about a third of a second.
So the ring took 170 MB, and a load with over 32,768 hot pages filled it and never got a waypoint.

## Options

| Option | Verdict |
|---|---|
| Replay waits for room | Computed: a million leaves would stall it for 16 s at each draft, or 4 s with four cores packing |
| A larger ring, or one that spills unpacked pages | Computed: 8 GB of memory or of writes for each waypoint |
| Leave out each page's hole | It would save under half, and move the limit as much |
| Free the ring's memory after each burst | Replay would take 40,000 page faults at each draft, and the limit would stay |
| **Take the image later** | Chosen. Redo skips a record whose page is newer, so any image from before the waypoint counts will do |

Only a page that has changed since the last waypoint may wait, since that waypoint needs no more of it. The hard case is an owed page that leaves its buffer.

| For that page | Verdict |
|---|---|
| Pin it until its image is taken | Replay's own cleanup locks and drops would meet those pins |
| The checkpointer reads it back | That races with the drop of its relation |
| Whoever evicts it takes the image | The shim knows no buffers, and the ring would need many writers |
| **Give the draft up, and take images at once for the next 16** | Chosen. A mirror under such pressure is as it was before |

## Results

PostgreSQL 15.20 and an uncapped disk, at a load average of 100 to 150. Each figure is one run.

| Load | | Before | With late images |
|---|---|---|---|
| 20,000 tags at 50 MB/s, and 1 GB of buffers | The mirror's memory, MB | 252 | 116 |
| | Of which shared | 173 | 29 |
| Random inserts into 127,000 leaves, at the 26 MB/s that the plant could make | Waypoints in 45 s | None | 4 |
| | Closed after all processes were killed and the page cache emptied, s | 18.5, at 36 MB/s | 9.2 |
| | p99 on a lossless link, ms | 51, at a load average of 100 | 249, at 150 |
| | The mirror's memory, MB | 353 | 138 |

That start took 2.1 s to put 126,418 pages back. A million leaves were not run, for want of memory. By these figures they would take 16 s to put back, and waypoints would be about 2 GB of WAL apart.
On a disk of 3,000 IOPS, the restored pages would then take minutes to write unless they lie side by side.

With readers that sweep the buffers, owed pages do get evicted, and the ring took 60 to 90 MB.
