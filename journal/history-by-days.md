# History by days

## The problem

A substation keeps weeks or months of readings, and a mirror drops what its plant drops. Years of readings are why a utility buys a corporate historian.
[The files' format](history-in-parquet.md) was settled first. This entry is about which rows go into them, and when.

## Options

| Option | Outcome |
|---|---|
| Keep the files that the plant drops | A dropped file is not retention. `DETACH` and `DELETE` remove rows and drop no file, and `VACUUM FULL` drops a file and removes no row |
| Decode the WAL | It needs past catalogs, TOAST and TimescaleDB's format, and cannot tell retention from a correction |
| Keep the vault's pages | 20.5 bytes a reading, and that PostgreSQL for decades |
| Poll by time into another system | It missed 135,279 of 2,457,000 rows in a trial, and is a second server with its own rights |
| **Read whole days from restored moments** | Built. A prototype gave 6,537 equal answers and no wrong one |

## What the product added to the prototype

| Question | Choice | Why not the other |
|---|---|---|
| Where the packing runs | A process of its own, started when a day is due | In the mirror's process, a server of the past and a sort of gigabytes would share its memory and its fate |
| How a closing replaces a draft | Files are named by their SHA-256, and readers see hard links | With new names, a reader of the directory finds both versions or neither. Overwriting would change a file that a list names |
| How vanished and late rows are kept | One operation, the difference of two sorted files, whose result is a file of its own | A merged file would need one schema for two days' columns. A set of keys in memory does not hold a busy day |
| How late rows are noticed | The count and the sum of times of each closed day, and a new reading only if they change | A count alone misses a row that comes while retention removes another |
| A busy historian | A day of over 100 million rows is cut into hours, and there is still one restore a day | A configured length would have to be the same on two machines, and right for ever |
| Other types | Kept as their text | The prototype refused them, which would have stopped a table's history at its first `jsonb` column |
| A table that is absent at a midnight | The step goes on, and a closing is disputed | Waiting would never end, since that moment never changes. Wrong columns do make it wait, since the operator can mend the settings and lose nothing, until the vault has a later moment at which they fit |
| A table that is locked at a midnight | A moment five minutes later, then four times as far | Jobs that drop partitions run at midnight, and a restored moment never releases a lock |
| Files that no list names | They stay | Sweeping them would destroy years of rows after a list had been cut short |
| How long the vault waits for a keeper that is stuck | As long again as `past.keep_days`, or a week | Without a bound the vault fills, and then stores nothing at all |

## Correction or retention

Both are a `DELETE`, so the rule can only guess, and it errs towards a dispute. Up to ten rows or 1% of a day are a correction, unless they are the whole day, the plant's oldest rows, or lie across a gap or a fork.
A wrong guess loses nothing: corrected rows stay among the records. A retention of a few tags that takes under 1% of a day passes for a correction.

## Speed

The first build packed 203,000 readings a second on two cores of a machine at a load of 60, with 4.1 µs of CPU for each. The prototype had needed 2.7, but did not count the rows first, hash them, or read the files back.
The sort and the encoding follow each other, so the second core was idle. [Performance](../docs/performance.md#history) has the figure with one parallel worker for the scan and the sort.

## Wrong guesses

- That the session which a mirror uses for its own checks would do. It turns TimescaleDB off, so a hypertable would have been read without its compressed rows. The packing now refuses a plant whose TimescaleDB has not loaded. Nothing here has been run against TimescaleDB.
- That the planner could choose. Once the table had statistics, it read by the index on the key and the time, to save the sort. Each row then unpacked a group of the vault's pages, and it wrote about 2,000 readings a second.
- That a few fixed shifts would get past a lock. A lock that outlasts the last of them would have stopped history for good.
- That keys tell rows apart. With 50 rows of one key and time, and a 51st that came late, the late file held a copy of an old row and lacked the new one. Local times repeat each autumn, and a `date` repeats all day.
- That a hint such as "make it NOT NULL" would help. The moment at which the column had been nullable was tried again for as long as the vault had it.
- That a wrong `time_unit` would be plain to see. Microseconds that were taken for milliseconds lay in the far future, so nothing was kept, and nothing warned.
- That one draft would do. A row that was on its way at midnight stayed out of sight until the closing, which can be a month later.
- That a day whose text is not all UTF-8 could be kept as bytes. DuckDB then refused the whole directory, and unchanged rows passed for late ones, since their keys were spelt otherwise.
