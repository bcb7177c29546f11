# One page map in a file

**The problem.** The manifest held a tag for each page in memory, and the ledger a second copy of them, with 4 more bytes for each page written since the start.
On a made-up manifest of 1 TB, loading took 1 s and 507 MB, copying the tags to the ledger 1 s, and a whole save 2.4 s and 1,007 MB. The ledger ignored files beyond 262,144.

Reading for the same mistake found more that grew with the database:

| What | Before | Now |
|---|---|---|
| The tags of a first copy, before there is a manifest | 256 MB for each TB, computed | A scratch file, behind the same cache |
| A copy's sums: a map entry for each MiB, and their file read whole | The first copy of 1 TB peaked at 200 MB | 53 MB, by this change alone |
| The LSNs of pages after the redo point | Up to 2 MB for each file with one such page, computed | 27 to 110 bytes for each such page |
| The bytes of `pg_xact` | Up to 512 MB | Blocks of the page map |

## Options

Only the chosen ones were built. The others were reasoned about.

| For the file | Verdict |
|---|---|
| Map it into both processes | A full or failing disk gives `SIGBUS`, and no moment exists at which to verify a block |
| Update it in place, with a journal | The mirror is ahead of the standby, which needs the tags as of its start. A checksum inside a block also passes a lost write |
| SQLite or LMDB | The standby's library links with nothing but the C library, and LMDB maps its file |
| **Copy on write, with each CRC in the block's parent** | Chosen. The standby's view, the last save and a copied database are all just retained blocks |

We first planned a level of index blocks for each file. It is needless: the places of all blocks of 10 TB are 6 MB, and load in 0.2 s with the listing of the files.

| For the marks of written pages | Verdict |
|---|---|
| Leave them in shared memory | 512 MB for each TB written, which a busy historian writes within days |
| The standby writes them to the file | Two more system calls for each page, and a read when the block is not cached. A full disk would stop replay or lose the mark |
| Drop them at a restartpoint, and publish newer tags | A tag has 15 bits of the LSN, and a mark 31 of the LSN and checksum. The check would get weaker |
| **The mirror spills them, with two sets of buffers** | Chosen. Marking a page and spilling it takes about 50 ns |

A spill is needed only after 32 GB of writes, which no test reaches. So it is also done after each restartpoint, and every test of lost writes runs through it.

## Traps

- A block leaves the cache only once it has been synced. After a failed sync the kernel drops the data, and a later save would otherwise name blocks that were never written.
- Publishing writes nothing, since a full disk must not keep readers out.
- A start drops the mirror's cache. Otherwise a block that is bad on the disk would pass from memory, and the standby would be restarted for it without end.
- A read is accepted if the page's mark changes during it, since that is a concurrent write. A block that is unreadable only for a moment would have looked the same.
- Zeros are the tag of a page of zeros. So a map that is zeroed together with a page agrees with it, and only the CRC tells.
- A mirror of 0.4.0 could have a page map among files that it was given. So `pgdiode.manifest` wins when both exist.

## Measurements

`scripts/bench-page-map`, with PostgreSQL 15 on a 32-core virtual machine whose load average was 25 to 60 from other work. Each is one run.

| | 10 TB in 10,240 files, in memory | 1 TB, on a disk |
|---|---|---|
| A first copy's sums and tags, and its page map | 228 s, 183 MB | 28 s, 53 MB |
| Converting or importing a flat manifest | 9.7 s, 163 MB | 1.9 s, 52 MB |
| Loading the catalog and publishing the tags | 0.21 s, 178 MB | 0.06 s, 55 MB |
| Marking every page as written | 66 s, 208 MB | 8.5 s, 70 MB |
| Following 6 GB of WAL that writes pages in order; saving that | 0.15 s; 6 ms, 198 MB | 0.08 s; 6 ms, 57 MB |
| The same with pages anywhere | 11 s; 0.17 s, 259 MB | 24 s; 0.17 s, 136 MB |
| The whole mirror: a start, until it is live | 1.3 s, 179 MB | 0.7 s, 75 MB |
| Under 3 MB/s, and scrubbing | 197 MB | 75 MB |
| A start after a kill | 6.2 s, 238 MB | 1.6 s, 110 MB |

Reading a page of the 1 TB, in microseconds, with no check at all and then verified, in three alternating runs:

| | Bare | Verified |
|---|---|---|
| In order, all cached | 0.62, 0.59, 1.36 | 0.67, 0.63, 1.20 |
| Anywhere, all cached | 2.1, 1.9, 1.3 | 5.3, 3.3, 3.2 |
| In order, nothing cached | 13.5, 12.7, 2.7 | 13.8, 2.5, 17.8 |
| Anywhere, nothing cached, 10 prefetched | 26, 32, 29 | 46, 42, 29 |

An earlier, quieter run of the last row gave 14.7, 14.1 and 14.5 against 22.8, 22.3 and 20.1.

**What it costs.** Pages in order cost nothing measurable, since one block serves 2,048 of them. Pages that are spread evenly over terabytes are the price: each needs a block of its own,
so a read is two requests until the kernel has cached the map. Following such writes reads and writes a block for each, and so does the spill.
A historian writes a few recent partitions, and the cache holds the tags of 128 GB. If that proves wrong, the next step is to collect changes as a sorted list and merge them at a restartpoint.
No disk with a limit on its requests was measured.
