# Retention, correction or move

## The problem

A row that leaves a closed day must stay in history if a retention took it, and must go if the plant deleted it as wrong or gave it another time. History went by the shape of the loss alone, and a model-run trial counted moved rows twice.

## Telling a move

Only the chosen option was built, so the others' outcomes are reasoned.

| Option | Outcome |
|---|---|
| Look for a new row with the same keys and values | A breaker that stays closed writes such a row every day |
| The same, if its transaction has updated rows | A plant that inserts a reading and then validates it does so every day too |
| Dispute a loss wherever the day's pages had an `UPDATE` | A plain table puts new rows in the pages that its retention has freed |
| Follow each row's versions through the WAL | Exact, but a scan has no WAL, and the old version's day is not in it |
| **Count the `DELETE`s** | Built. A retention cannot take more rows than it deletes, so it raises no alarm |

The count is an upper bound. It misses a move if other `DELETE`s cover for it both in the day's pages and in the whole table, if the day's partition has gone, or if the table is not read from the WAL.
A scan has no counts, only the last `DELETE` and the last `UPDATE` of each range. It misses a move until midnight in a day that has had both, if a retention had reached that day.

It costs the step 8 bytes for each changed range in place of 1, and replay's notes half as much memory again. Replay makes as many stores as before. The index is of version 5, and is made again by itself.

## Rows that came and went between two midnights

A late row for the plant's oldest day, or a correction there, was lost if the retention ran before the next midnight. The limits called that inherent, but the vault has every moment.

| Option | Outcome |
|---|---|
| Read the moment before each retention | Every midnight would cost two restores, or 25 |
| Do so if a range of pages had rows added and then deleted | An hourly retention on a plain table has that every day |
| Decode the rows in the WAL | It needs the catalog, and an `UPDATE` logs only what has changed |
| **Note each line pointer that is written, and look before a retention that deletes one** | Built. It takes 40 bytes for each page of the table that the day has written |

A transaction that deletes only new rows is no retention, or each correction of today's readings would cost a restore. A look reads only the days that the plant may drop, so it raises no dispute over today's rows.

## What no mirror can tell

In each row, the two plants write the same rows and the same catalog, and the WAL has no statement's text. History must answer differently for them, and neither may need a decision. So no rule is right for both.

| One plant | The other | History takes it for |
|---|---|---|
| `ALTER value TYPE float8` | The same with `USING nullif(value, -999)`, when only dropped days had that value | The first. PostgreSQL keeps no `USING` |
| Deletes a bad reading of yesterday | Runs an early retention of one rare kind of reading for the first time | The first, until it recurs. The row stays in `_records`, and is then brought back |
| Keeps one tag for a shorter time | Deletes that tag's oldest rows as wrong, when they are as old | The first, which loses nothing |

A correction of a key's only rows in the plant's oldest day counts as a rewrite, even of one row. `UPDATE ... WHERE tag = 7 AND ts < X` does just that to the plant, and would have changed the dropped days too.
