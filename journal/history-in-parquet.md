# Years of readings, in Parquet

## The problem

A substation keeps weeks or months of readings, and its mirror drops what the plant drops. A utility wants years. Plain rows take 92 to 101 bytes
a reading. The aim was 6, packed at 300,000 readings a second on two cores, with no work for the plant and no wait for replay.

The figures under "A prototype" are from 1,170 lines that ran on a lab. All speeds are processor time on an overloaded machine.

## Where the rows come from

| Option | Verdict |
|---|---|
| Keep the files that the WAL drops | No. A dropped file is not retention. `DETACH` and `DELETE` drop none, while `VACUUM FULL` and TimescaleDB's compression drop one and lose no row. It would miss some rows and double others |
| Decode the WAL | No. Our own decoder needs past catalogs, TOAST and TimescaleDB's format. Logical decoding on a standby needs PostgreSQL 16. Neither tells retention from a correction |
| Keep the vault's pages | No. They took 20.5 bytes a reading, have the first option's faults, and need that version of PostgreSQL for decades |
| Copy into another system | No. It is a second server with its own rights. Polling by time missed 135,279 of 2,457,000 rows in a trial |
| Copy slices of time by SQL, from moments of the vault | Chosen. The moment is fixed, a second reading catches late rows, and the files are open |

## Why the reader and the writer are ours

| Way | Cost |
|---|---|
| Arrow, or DuckDB | Debian 12 has neither. conda-forge's Arrow and Parquet are 31 MB and load about 130 libraries. DuckDB's Python module is 60 MB |
| Thrift's generated code | 15,260 lines, which throw exceptions, and the extension allows none. Debian's shared library pulls in Qt 5, and its static one cannot be linked into a shared object |
| By hand, on zstd and zlib | Chosen. About 1,300 lines, which read only what they write |

The risk is that we misread the specification in the same way on both sides. So CI has pyarrow and DuckDB read every type in every encoding.

## A prototype

Rows are `(tag, ts, value, quality)`, sorted by tag and time, in groups of 16,384 under zstd 3. [SKAB](https://github.com/waico/SKAB) is a real pump rig,
and [ETT](https://github.com/zhouhaoyi/ETDataset) two real transformers. Both have few tags, even times and no quality, which flatters them.

| Bytes a reading | Lab, 8.9 million rows | SKAB, 364,000 | ETT, 976,000 |
|---|---|---|---|
| Plain | 6.62 | 6.34 | 5.08 |
| Plain or dictionary | 6.62 | 6.30 | 4.55 |
| Delta for integers and times | 6.24 | 3.71 | 1.67 |
| Delta, and byte-stream split for values | 5.62 | 5.52 | 3.07 |
| **The best of the four for each chunk** | **5.61** | **3.67** | **1.15** |
| The same in order of time | 7.67 | 4.52 | 2.19 |
| pyarrow's defaults | 11.22 | 8.17 | 3.92 |
| TimescaleDB 2.32, compressed by tag | 7.13 | 10.62 | 5.01 |
| A sketch of a format of our own, with no index | 5.19 | 1.63 | 0.69 |

A format of our own would save 7 to 56%, which is not worth closing the files to other programs. Groups of 4,096 cost 2 to 22% more, and zstd 9 saves 6% at most.
A row cost 1.6 µs to scan and sort, 0.5 µs for the vault and the client, and 0.5 µs to encode.

What failed:

- With only zstd's checksums, 10 of 26,328 flipped bits gave wrong values silently. They were in pages' headers, which Parquet's own CRC leaves out too. Hence a CRC of each chunk in the footer.
- Byte-stream split made both real sets larger. Hence the choice by trial.
- fastparquet 2025.12 silently gives wrong times for wide deltas, also in pyarrow's files, and refuses byte-stream split. Hence `basic_encodings`.

## The library

`parquet_bench` wrote 2.4 to 2.5 million rows a second, which is 0.4 µs each, and read 28 to 36 million.

| Tags | Readings a second | Bytes a reading | With basic encodings | In groups of 4,096 |
|---|---|---|---|---|
| 20,000 | 300,000 | 5.37 | 6.51 | 5.52 |
| 1,000 | 7,400 | 5.54 | 6.62 | 5.67 |
| 20,000 | 7,400 | 6.08 | 7.22 | 6.23 |
| 270, for a whole day | 100 | 6.22 | 7.18 | 6.39 |

**It was a wrong guess that the lab's load has one size.** Its times have random microseconds, so each doubling of a tag's interval costs about a bit.
The prototype's rows came from a load at full speed. At a real site's rate the aim of 6 is missed by 1 to 4%, and no lossless encoding removes that noise.

The library differs from the prototype in these ways:

- The prototype kept the footer's CRC in a list outside the file, so a file alone could not be trusted. A key of the footer cannot simply cover the footer. Four bytes before it can, and other readers never see them.
- The prototype skipped unknown fields of Thrift by recursion, and took a field's type on trust. The decoder demands each field in the writer's order, so it has nothing to skip. A new field needs a new version of the format.
- The prototype built each file in memory. The writer holds one row group, which also ends by its bytes, since 16,384 waveforms are 131 MB.
- Text has bounds and dictionaries, because many historians' keys are names.

DuckDB 1.5's `parquet_metadata()` failed on the random samples with "Date out of range in timestamp conversion". It reads their values rightly. The test asks pyarrow for the encodings.
