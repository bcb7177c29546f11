# Which days have changed

## The problem

History read each day twice, and after that compared only a count and a sum of times. It missed every later `UPDATE`, and a scan gave a closed day's file whatever the plant had by then.
A fleet writes 26 billion readings a day, so neither a midnight nor a query can read the plant's days again to find out. The options were judged by reading, and only the chosen ones were built.

## A midnight

| Option | Outcome |
|---|---|
| Hash all values of all days | It reads every day at every midnight |
| Read the pages whose LSN is new | It reads every page to see its LSN |
| Go by the visibility map | An insert-only table is vacuumed only when it has grown by a fifth, so the work grows with the days |
| Note only which files the WAL has changed | Enough for partitions, but a plain table is one file |
| **Note the ranges of pages in the WAL, and keep a map of which days each had** | Built. A deleted row may be pruned by midnight, so only such a map can tell its day. Rows that came in order need about one entry a day |

A range on the edge between two days makes yesterday suspect at every midnight, and reading it again would cost half as much again. So a suspect day is first counted, with a hash of each row's time and `xmin`.

A transaction that is open at midnight has changed its pages before that moment. So the next step reads the WAL from the first write of the oldest one that was open.

## A query

| Option | Outcome |
|---|---|
| Read the plant's rows for all the days that it has, or compare them | A plant that keeps everything would be read whole by each query |
| Have replay decode each row's time | It needs the catalog, and slows the critical path |
| **Replay notes the last change of each range, and scans share what they have found there** | Built. It costs replay two stores for each record. Only days on changed pages are compared with the plant, under the query's bounds on the keys |

A day that differs fails until the next midnight. Giving the plant's rows in its place would need the rows that a retention has already taken from that day too.

## Retention or correction

In a closed day, rows that are the oldest of their keys are retention, and stay. That covers a retention of some tags. The plant's oldest day may be emptied in any order.

The first rule for a recurring removal was that the same key loses rows at one age twice. The twins' test, which deletes one random recent row a day, then had a dispute on the third day, and so would any plant with one bad sensor.
Twice now counts only if those were the key's oldest rows. Any other removal must recur on three days in a row, or in three weeks. That test had three deletions at one age for one seed, so its ages now take turns.

## A history that began later

A new history refuses the times before its first day until its siblings have answered. The packing asks them itself, so a mirror with no siblings, or with all of them up, answers as soon as its first step has ended.
The list keeps the counts of expired days, so an older sibling can say what it once had. A history of 0.6.0 goes on answering as it did until it hears otherwise.

## Costs

A plant had 28,800 readings a day in each of two tables, one plain and one with a partition for each day. `plant_keeps_days` was 7, and the plant kept everything. A day's rows were written before each measure.
The two builds ran side by side on a machine with a load of about 35 on 32 cores. Midnights are three runs of both tables, with the restore. Queries are medians of 41 runs, or of 5 for all rows, and the first run is in brackets.

| | 14 days, 0.6.0 | 14 days, now | 140 days, 0.6.0 | 140 days, now |
|---|---|---|---|---|
| A midnight, s | 2.4, 2.4, 2.6 | 2.2, 2.5, 2.7 | 10.7, 10.8, 9.0 | 5.5, 5.9, 6.2 |
| One tag's day, plain, ms | 0.67 (7.9) | 0.59 (7.9) | 0.75 (5.5) | 0.62 (8.3) |
| The same, partitioned | 0.56 (1.3) | 0.69 (5.2) | 0.60 (6.4) | 0.72 (12.0) |
| One tag's days, plain | 6.8 (27) | 6.5 (20) | 21.9 (37) | 23.7 (49) |
| The same, partitioned | 6.8 (26) | 7.1 (26) | 20.7 (37) | 19.9 (29) |
| All rows, plain | 223 | 176 | 1,239 | 853 |
| The same, partitioned | 117 | 96 | 337 | 348 |

- The first query after a start or after many writes costs more, since it looks at the pages that no scan has seen. Each query also looks up every partition.
- A midnight is quicker with many days, since 0.6.0 counted all closed days. It still scans a plain table that has no index on its time, as it did before.
- After a gap, a fork or the upgrade, one step reads all the days that the plant has.
- A hypertable is counted whole at each midnight, with a hash of its values. Nothing here has been run against TimescaleDB.
