# The plant is the reference

## The problem

Release 0.4.0 had about 2,400 lines of guards that failed a statement if its snapshot was older than a catalog change which it depended on.
Each round of testing found more ways past them: a name in a `DO` block, a function called through two others, a label renamed and back.
The list of known wrong answers never got shorter.

We knew that something was wrong with the goal once each interleaving was also run on the plant's own primary and on a stock standby.
In 1,138 interleavings about names, definitions, plans and labels, the two never differed. PostgreSQL reads rows by the snapshot and
catalogs as they are now, as its manual says under "Caveats". The tests asked for a database that does not exist.

The guards also did harm. They made a running query take up invalidations early, so in 26 of 102 chosen interleavings a mirror gave an answer that
was neither true nor the plant's. In a transaction older than any catalog change, 100 PL/pgSQL look-ups took 3,043 µs against 594 on a stock standby.

## The rule

A mirror gives the answer that the plant would have given that reader, or fails with 40001. It steps in only where the plant would have consulted that
reader and the WAL does not say so. That list is finite: a reader's lock, the rows that its snapshot keeps, the `CONCURRENTLY` commands that wait for it,
its pins, and its session in a database. On version 17 a stock standby differed from the plant in 15 of 1,172 interleavings, and all 15 are on that list.

## Options for a live mirror

| Option | Routine readers failed where a stock standby answers, of 21 | Reports failed in a soak |
|---|---|---|
| A stock standby | | 9 of 374 |
| Replay locks whatever a commit invalidates | 8 | 104 of 122 |
| Fail a reader by the commit's invalidations | 9 | 147 of 363 |
| **Delete the guards, and keep those for rebuilds** | **0** | **9 of 373** |

The first two cannot be tuned by relation, since `ANALYZE`, `GRANT` and an empty `ATTACH` invalidate one just as a harmful change does.

The price is that a live mirror shares the plant's anomalies during a migration. Of 705 such interleavings, untrue answers rise from 31 to 244,
each equal to the plant's.

## An audit mirror waits

An audit mirror may lag, so it can be stricter than the plant with no comparison at all. It holds a commit that changes definitions until no transaction is
open, as it already did with a lock. That also ended the changing total under TimescaleDB's recompression (6,260 rows and then 5,760, in one
transaction). TimescaleDB announces each change to its own catalog by invalidating an empty table, and that message is in the commit.

The first version held every commit with an invalidation in its database. Three things were wrong with it.

**`ANALYZE` waited too.** The guess was that this costs nothing, because pruning holds an audit mirror up anyway. That is true only of a plant that updates rows.
Each run below has two audit mirrors on one plant of PostgreSQL 17.10 for 60 s, on a shared 32-core machine at a load of 40 to 70. The plant appends
2,000 rows a second, with autovacuum on and an `ANALYZE` every 5 s. Lag is the age of the newest row, asked every 50 ms. Figures are 0.4.0's, then the new code's, in seconds.

| Readers | Commits held | Median lag | p99 lag | p99 wait of a new query |
|---|---|---|---|---|
| Short queries | All, one run | 0.04, 0.03 | 0.07, 0.06 | 0.01, 0.01 |
| Three overlapping reports of 1 to 3 s | All, one run | 0.05, **0.74** | 2.4, **7.1** | 0.27, **1.02** |
| | All but `ANALYZE`, worst of three | 0.04, 0.05 | 2.2, 2.3 | 0.20, 0.31 |
| An audit of 25 s in each 30 | All, one run | 0.05, **4.6** | 21.8, 23.8 | 0.01, 0.01 |
| | All but `ANALYZE`, worst of three | 0.86, 0.83 | 21.3, 21.3 | 0.01, 0.01 |
| The reports, and the plant also updates a table | All, one run | 1.7, 1.4 | 8.7, 9.2 | 1.3, 1.3 |
| | All but `ANALYZE`, worst of three | 1.6, 1.8 | 11.2, 9.3 | 1.5, 1.2 |

What is left of the lag in both is the pruning of `pg_statistic`.

The commit alone cannot tell `ANALYZE` from a change to `pg_class` or from an extension's message, because `ANALYZE` updates counts in `pg_class` in place and lists
those rows too. We guessed that version 18 no longer does, and the test showed that it does. Two ways were considered:

- Let a commit pass if it has only statistics, rows of `pg_class` and their relations. That also passes `ANALYZE t; ALTER TABLE t ENABLE ROW LEVEL SECURITY`.
- Count the transaction's in-place records, and require exactly that many rows of `pg_class` and that many relations. Anything else adds a message.
  A record that was missed makes the commit wait. This was chosen. It costs one comparison for each record.

**A reader that waited for a lock opened the door.** Only later WAL can release replay's lock, so the guard let every commit pass, under every open audit.
Replay could already lend its locks when the link is down. It now lends them here too, and the reader has the table as it was. A catalog's lock cannot be lent,
so that case remains.

**A turn could end between a commit's passing and its replay.** For a lock that only delays replay, but here a new transaction would see the catalogs change.
This was found by reading. New transactions now wait until such a commit is replayed, and nothing more passes meanwhile.
At first that wait had no limit, and it hung two tests: with `track_activities = off` this guard sees no transaction, while the rebuild guard does and holds
the same commit. It now ends after 5 s.

A cursor `WITH HOLD` outlives its transaction, and prints the newest enum labels. No other session can see it, so it would need its own guard inside the server. We left it, as the plant does.

## The test

`test_pg_same_as_plant.py` plays each case with its readers on the plant and on a mirror, so it has no expected values. A first draft ran each shape of reader
in a round of its own, beside a stock standby. Three things made it cheap enough for every version:

- All shapes of reader share one migration. When a change must wait for one of the plant's readers, that reader is finished first.
- There is no stock standby. While the plant keeps old rows, a standby can only conflict where the plant had to wait for the same reader. Any other 40001 is
  needless, unless the case rebuilds something.
- Sessions are used again, since a login costs more than a case.

Cases do not run side by side. One's invalidations can make another's idle session catch up, at a different moment on each server, and that changes answers.

On 0.4.0 every shard fails. With the rebuild guard off, 10 readers get wrong answers. With the audit mirror's wait off, 40 audits do.

## An independent comparison afterwards

A model-run test that had written none of the changes compared mirrors with the plant for about 50 minutes, with the new extension.

| Test | Versions | Runs | Faults | Reads checked |
|---|---|---|---|---|
| `scripts/chaos` on fresh seeds, with live and audit mirrors | 14 to 18 | 6 | 643 | 226,667 |
| Rebuilds and DDL under load, checked against a ledger table | 14 to 18 | 10 | 110 | 17,911, and 3,688 more got 40001 |
| Audits beside 1,885 migrations | 14, 15, 16 and 18 | 5 | 52 | 9,404 |
| Old `pg_multixact` and `pg_commit_ts` | 14, 17 and 18 | 3 | 184 | 1,776 |
| The reads of PostgreSQL's regression scripts, beside a stock standby | 14 and 18 | 2 | None | 31,712 |
| `pg_repack`, in 8 forms and with 14 kinds of reader | 15 | 1 | None | 448 |

Those runs broke no promise. Cases that were aimed at the new code found four wrong answers, and each is fixed and has a test:

- A lock on an index was taken to keep a table's writers out, so a report counted 60 rows of 100. This came with the fix for reports that begin during a rebuild.
- `CALL` and `FETCH` answered from a cached catalog page that was in doubt.
- So did a fast-path function call.
- `CALL` answered from the old files of a database that had moved.

The last three are one kind: the checks hung on the executor, and a session can answer without it. Peak load, power cuts and the soak were not run.
