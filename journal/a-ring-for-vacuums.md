# A ring for vacuums

[The manual](../docs/internals/vacuums.md#a-ring-of-buffers) has the design. **The target of 3 s is missed by about a tenth.**

## The problem

Freezing 2 GB delayed commits by 6 s, and by 4 in 0.5.1. Waypoints' images and syncs were suspected. But the disk was busy with reads from first to last, and read up to all 2 GB, though the table's second half was in the mirror's 1 GB of buffers.
The first half pushed it out before its turn. In 0.5.1 those pages were probably still dirty, and so went to the page cache. In 0.6.0 a waypoint has already written them.

## Options

| Option | Verdict |
|---|---|
| Give a vacuum's pages a usage count of 0 | The clock sweep still lowers all other counts at each turn |
| Write the second half into the page cache as it is pushed out | 1 GB of needless writes, and PostgreSQL has no hook for it |
| PostgreSQL's ring of 16 MB | Computed: 32 syncs a second on replay's path, of `pg_control` and of the images |
| **Four such rings, only while pages come from the disk** | Chosen. It also keeps such a vacuum from pushing out hot leaves |

## Results

The case is that of `scripts/bench-vacuum --case freeze --buffers-mb 1024`, on [the model of the capped disk](a-million-leaves.md#method), with 4 cores and no bursts of loss. The first two rows ran in turn. The vacuum took 1.3 to 1.7 s.

| | p99, s | Until replayed, s | Read, MB |
|---|---|---|---|
| 0.6.0 | 5.3, 5.6, 5.3 | 6.7, 7.1, 6.7 | 1,700, 1,817, 1,718 |
| The ring, reading 32 MB ahead | 3.3, 3.4, 3.1 | 4.4, 4.6, 4.7 | 1,049, 1,049, 1,051 |
| As finished, later, with no other process taking the memory | 3.3, 3.1, 3.1 | 4.7, 4.4, 4.7 | 1,050, 1,049, 1,050 |
| The ring, reading 8 MB ahead, in one earlier run with a slower plant | | 5.3 | 1,033 |

With 8 MB ahead, the disk read only 200 MB/s, since it stood still during the ring's syncs. Only a long run now gets 32 MB, so that a short one wastes no more than before.

## What it costs

The half that is in the buffers now passes at 250,000 pages a second, which is faster than their images can be packed. So the mirror gave up its waypoint in each run, where 0.6.0 kept it.
It did so before for any table of over 256 MB that was cached. Until the next waypoint, which comes within 256 MB of WAL, a crash replays from the plant's checkpoint.

## What stands in the way

The disk takes 3.9 s for the 1,030 MB that are in no cache, at its full rate. The cached half takes 0.5 s after that, and the vacuum's own 1.4 s come off. So the limit is about 3.0 s.
Less needs [records that wait by page](only-the-maps-half.md#options). A table that is wholly cold still takes 4 s for each GB.
