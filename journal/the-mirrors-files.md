# The mirror's own files

A mirror trusted whatever lay in `pgdata`. With no checksums on the plant, one flipped bit changed a sum. With them, a truncated file,
a zeroed page, a bit in `pg_xact` or a backup taken while it ran still gave wrong answers and no error.

## What to check against

Only the last was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| A digest of each file, taken at a clean stop | Nothing after `kill -9`, and the files that matter are the ones being written |
| A digest of each MB, read back after each restartpoint | To update a digest we must vouch for the pages beside the one that changed, and its old content is gone. Damage there would be signed in. It also reads all that replay writes |
| Sizes and the newest LSN of each file, from the WAL | Small, but blind to zeroed pages, and to a backup that read one half of a file early |
| Compare masked pages with a sibling | Needs a sibling at the same position, and cannot say which of the two is wrong |
| Two bytes for each page, a hash of its LSN, predicted from the WAL | Chosen. 256 MB for each TB. It needs no reading, and the plant has signed its source |

The risk is a record whose effect we predict wrongly, since that would be an endless rebuild. We read the redo routines of the heap, hash indexes,
multixacts and relation maps, and `test_pg_files.py` runs every built-in kind of index and of DDL on 14, 15 and 18, and then has every file checked.
Once, we also ran about 60 of each version's own regression scripts on the plant, with and without checksums, and enough transactions and multixacts
to truncate their logs. Every file was checked six times or more in each of those six runs, with no false alarm. The exceptions to the prediction are few. Three hash records name a page that they may only lock, the image of an empty page gets no LSN, and before 14.7 and 15.2
making a page all-visible moves none. Such pages are learned when next read.

To know what changed while it was down, we first thought of a heartbeat and each file's change time. That trusts the clock, and misses a swapped
directory, whose files keep their times. So each file's inode, size and change time are recorded, and must be equal.

## Files that hold no rows

An independent check got seven kinds of wrong answer from damage done while the mirror was down: `pg_twophase` emptied, an older `pg_control`, an older
visibility map, an abort bit in `pg_xact`, a zeroed multixact offset, a zeroed `pg_commit_ts`, and an older page under WAL without full pages. All came from two
guesses of the first design: that what replay writes again comes out right, and that only commits count in `pg_xact`. A start also asks it which transactions
have aborted, and drops those from its snapshot.

- `pg_twophase` is written from the manifest and not compared. The server itself removes its files at a start, for transactions that are stale or too new,
  before it has been given the WAL that explains why, so a comparison would rebuild sound mirrors.
- A visibility map's doubtful bits are cleared and not judged, for the same reason: a base copy's map can be ahead of replay. A clear bit costs only speed.
- For WAL without full pages, calling any changed file damage would have rebuilt a sound mirror after `kill -9`. The manifest keeps each such page's tags since the restartpoint instead.
- The first version of the test under load crashed the plant, not the mirror: PostgreSQL panics at `COMMIT PREPARED` of a transaction from before
  `track_commit_timestamp` was switched on, if its page of times does not exist.
- That test then left a standby failing at every start with `read too few bytes` in `pg_commit_ts`. `pg_control` had the setting on, but replay began before the switch.
  A start now sets it off again in that case, and the WAL sets it on at the right place. The checkpoint's `oldestCommitTsXid` was tried as the sign, but stays set
  after the setting goes off, so the manifest records the switch.

## Checksums that the plant lacks

From the source of 14, 15 and 18, at each use of `DataChecksumsEnabled()` and `XLogHintBitIsNeeded()`:

| Matter | What the standby does | So |
|---|---|---|
| Hint bits | In recovery, `MarkBufferDirtyHint` returns without dirtying the page | Hints alone are never written |
| Page images | A checksum is set when the page is written out | Nothing |
| File copies | The checksum covers the block number, and not the file | Nothing |
| Maps | A bad page is read as zeros | Safe, and not a finding |
| `heap_xlog_visible` | Reads the page, sets a flag and the LSN, and dirties it. The plant logs no image | **The write carries readers' hints in other sectors, so a power cut can tear it, and replay then dies** |

The last also hits a page that the WAL holds whole a little later, since replay reads it first. Giving such pages a fresh checksum would launder rot.
So a page that will be replaced is blanked, and one that will not is mended only if a CRC without its hints, taken while it was sound, still holds.
That CRC is saved up to a few seconds after the record, and a tear within that time costs a rebuild. Our first version took it one review too late, which made the test fail by chance.

`pg_checksums` refuses a base copy and a standby that was killed, and cannot check a running one. The server's header comes only with
`postgresql-server-dev`, which pulls in clang and LLVM. So the 20 lines are written here, and tested against `pg_checksums` in both directions.

## Measurements

PostgreSQL 15 on a 32-core virtual machine with a load average of 35 to 68 from other work, a plant without checksums, and 2.1 GB of WAL at 50 MB/s. CPU seconds for each GB of WAL:

| Build | Replay | Checkpointer | The mirror | Of that, the manifest |
|---|---|---|---|---|
| 0.1.0 | 9.39, 9.46 | 0.19, 0.18 | 4.36, 4.14 | |
| With checksums and the manifest | 9.78, 8.86 | 0.19, 0.18 | 6.22, 5.61 | 1.61, 1.48 |

On that database of 1.7 GB, it answered 0.6 s after a start that followed a clean stop, 1.6 s if every file had been touched, and 26 s after `kill -9`. The check took 5.5 s of
those, mostly to read the WAL again before replay could begin.

We cut the power 15 times under load, vacuums and drops, by shutting down an ext4 file system on a loop device without flushing its log. Each start checked
51 to 78 of about 1,000 files in 0.05 to 1.3 s, nothing was rebuilt, and a check of every file passed at the end. No page was torn by that, so tears are only simulated.
Databases that 0.1.0 had stored, with and without checksums, were upgraded under load and killed six times each during their first start. None was rebuilt.

## Lag at peak, with all the new checks

`scripts/bench-lag --dir /dev/shm/lab --spool-mb 2048 --bursts 12`, in turn with 0.1.0 on an idle 32-core machine. The p99 is in ms.

| Seeds | Commit | p99 | Mirror's cores | 0.1.0's p99 | Its cores |
|---|---|---|---|---|---|
| 4400 to 4402 | 5224602 | 349, 608, 368 | 0.44 to 0.45 | 536, 374, 385 | 0.29 to 0.30 |
| 4500 to 4502 | ced1390 | 352, 422, 348 | 0.43 to 0.45 | 989, 408, 375 | 0.28 to 0.33 |

The 608 and the 989 were the runs that waited longest for their host's CPU. So the tail has not moved either way. The median is about 3 ms higher,
and the mirror's process takes 0.15 core more, of which the manifest explains half.
