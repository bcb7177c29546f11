# What a kept column means

## The problem

History inferred what an old file's column meant from its OID and attnum, from two days of rows and from a default. Model-run trials of 0.6.0 found seven ways to a wrong answer in that, and each was one more case.
The rule is now that any reading but the recorded one must agree with all closed rows that the plant still has, or an operator decides. Other programs must not be misled either.

## Choices

Only the chosen options were built, so the others' outcomes are reasoned.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a definition lies | In the list, whose last `table` before a file gives that file's | In each footer. A scan would have to open every file to learn that nothing has changed |
| A renamed label | The operator decides, on the column's text | To compare rows. A label that only dropped days have would pass |
| A virtual column | Its formula is part of its definition | To compute it in the scan. The visible files would still have the old values |
| A gap or a fork with an equal catalog | Up to two million closed rows are compared, and only a difference in each slice counts | To compare all days, which takes days at 26 billion rows each, after every gap. To compare nothing, since a restored plant that redoes a migration gives it the same `xmin` and the same file |
| Whether a moment is the mirror's | Its run, and for another history the last commits' times | Positions alone, which a fork repeats. The vault's periods, which the standby does not know |
| Whether a snapshot sees it | No transaction from before the moment has committed since the snapshot | To compare the two `xmax`. A server that starts at a checkpoint can have the greater one at the same position |
| Numbers for other programs | A copy beside the exact record | A double and its text in the record. That saves the room, but changes what every comparison of records reads, and the files of 0.6.0 need copies anyway |
| A `NaN` or an infinity | Null, or the end of Python's range | A further column in only those days. Polars then refuses the directory |

## Costs

- The list has new optional keys, and the index is of version 4. The release 0.6.0 is not meant to read either.
- A query of one row from one closed day, with an enum among its columns, took 0.45 to 0.48 ms on 0.6.0 and 0.48 ms after the upgrade. Those are three medians of 300 each, on a table of 640 rows and a busy machine. Large tables were not timed for this change.
- A day with a copy is written twice, and takes about twice the room. Other days cost one more reading of their footer.
- After a change of type, each session that reads the column compares all closed days once, until the keeper has. The keeper does so once for each altered column.
- A column that is new on a plant with no closed rows now needs a decision, and so does one whose default a rewrite has taken out of the catalog before the keeper saw it.

## An upgrade

A mirror of 0.6.0 had packed a plain `numeric`, a `NaN`, and three added columns, of which one was filled. Within 12 s of its start as the new release, DuckDB's peak went from the text `99.5` to 106.5.
The filled column failed from the first query on, and was right once it was settled. The other columns never failed.

## What remains

- A `USING` that changes no row which the plant still has [cannot be seen](retention-correction-or-move.md#what-no-mirror-can-tell).
- If 0.6.0 took one column for another across a fork, that column now awaits a decision, but no decision can give it its neighbour's values. What 0.6.0 missed of labels, fields and formulas stays wrong in the days that the plant has dropped, since nothing recorded them.
- A moment of another history is placed by two plants' clocks. If the abandoned primary's clock was ahead, a halted mirror can use a step from within that difference.
- In a pattern, a `USING` that keeps the type is seen only as an `UPDATE` is: if it covers the plant's oldest day.

## What the first comparison got wrong

Both were found by reading it.

- It made one query for each slice. A table without an index on its time is read whole for each query, so the plant's rows of hundreds of slices now come in one.
- It took rows which only the file has for harmless. A retention that has taken half a day fills every bucket of hashes, and hides a few changed rows. The file's rows before the plant's first are now left out.
