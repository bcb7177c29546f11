# One moment for a statement, while the plant moves rows

## The problem

A hub runs a statement of several scans as a `REPEATABLE READ` transaction on the mirror, and each scan is planned when it is sent.
PostgreSQL plans by the newest catalogs, and reads rows by the snapshot. The plant's own statement is planned once, before its snapshot, so it never has the two apart.

| What the plant does meanwhile | The plant's answer | The hub's, in 0.5.1 |
|---|---|---|
| Moves 100 rows from the default partition to a new one | 100 | 0 |
| Moves them between children, and adds a `CHECK` | 100 | 0 |
| TimescaleDB recompresses a chunk with 100 late rows | 5,100 | 5,000 |
| TimescaleDB decompresses it | 5,100 | 100 |

The hub's check for redefinitions is a list of cases in SQL. It knew a lost child, and none of these. A chunk's state is not even in PostgreSQL's catalogs.

## Noticing the change

Only the last option was built. The others fell to an argument, or to a case in the existing tests.

| Option | Verdict |
|---|---|
| Add the default partition, `CHECK` and TimescaleDB's table of chunks to the list | The list has no end: `NOT NULL`, unique indexes, the next extension |
| Compare a plan from the statement's start with a later one | Later scans have parameters that are not known yet, and a plan of the whole table costs as much as it has chunks |
| Fail at any invalidation that the mirror's session receives | It is PostgreSQL's own rule for stale plans. But `ANALYZE` sends one every minute, and each new chunk does. The queue holds 4,096 messages, so a few dozen temporary tables during a long scan would count as a change of everything |
| The same, but sort commits into harmless and harmful by their messages | `REFRESH MATERIALIZED VIEW CONCURRENTLY` and a new, empty partition look harmful. Each exception was one more case |
| **Replay notes the tables that each commit invalidates. A scan fails if such a commit is later than its snapshot, names one of its tables, and any table that it names has lost a row of the snapshot** | Chosen |

The reason is short. A plan is right for the rows that are there now. So it can be wrong for the snapshot only about a row that has gone since.
New partitions, chunks and indexes remove no row, and so fail nothing. The search reads only pages that are not all-visible, once for each such commit and transaction.
A commit that only writes statistics or rights is not noted, or a table of latest values would fail a report at each `ANALYZE`.
At first that was judged by the whole commit, and a job that also made a temporary table failed 16 of 492 statements. So temporary relations, and rows of `pg_class` that were written in place, now count for nothing.

The first guess was that every change of layout invalidates the table itself. TimescaleDB's source says otherwise.
Recompressing does. Decompressing only locks the chunk and drops its compressed table, which is enough to end the stored plans. So a commit that drops a file also names what it has locked.

Neither Debian nor conda-forge has TimescaleDB. `test_moved_rows.py` imitates those two commits with a function that reads by the newest state. **The rule has not run against TimescaleDB itself.**

It can still fail a scan for nothing: when one commit changes a table's definition, and a row of that or another changed table has been updated since the snapshot.
An example is a new chunk with a foreign key to a table that is updated all the time. The hub then repeats the earlier scans at a later moment, and fails only if their rows differ.

Four readers ran two-scan statements for 30 s, on a table that took 200 commits a second, so no later moment could take over. No answer was wrong in either version.

| Beside the second scan's table | Failed in 0.5.1 | Failed now |
|---|---|---|
| Updates, and `ANALYZE` with a temporary table 20 times a second | 0 of 524 | 0 of 497 |
| A new partition beside an empty default, twice a second | 0 of 479 | 0 of 446 |
| A new child twice a second | 0 of 478 | 0 of 440 |
| 100 rows leave the default partition twice a second, and the query reads that partition too | 0 of 461 | 46 of 397 |

The last row is the price: the rule does not ask whether this very plan passes over the lost rows.

The SQL check stays for names, views and functions, which change an answer without moving a row.

## Locking first

A move holds its lock for as long as it copies, and a statement that arrived meanwhile took its snapshot and then waited. With the rule above it is right, but may fail where the plant would not.

| Option | Verdict |
|---|---|
| `LOCK TABLE` in the statement's transaction | It needs a right to the whole table, refuses materialized views, and locks every partition. And a lock on a table that is not read yet makes a live mirror cancel the statement when a vacuum truncates that table or a partition is added, which 0.5.1 survived |
| Parse a query of the tables in that transaction | Parsing takes the snapshot |
| **Parse it just before, in a transaction of its own** | Chosen. It waits for the same locks as the plant's statement, in the same round trip. A change that begins just afterwards is found by the rule |

## A session that outlives the mirror's list of runs

A mirror shows the sender's last 32 runs, and a hub ended a session whose run had left that list. A longer list would only move the limit.
A server replays one history for as long as it runs, so the hub now accepts the mirror that answered last if its server has not restarted. A session on that mirror has the same fate.

## Running the statement again

A new transaction can take over only if the earlier scans give the same rows, and a table of latest values never does. So a statement that read one could fail on a hub, where a mirror would have finished it before any conflict.
The hub now runs the whole query again if no row has left. Leaving the executor by a jump of our own would leak its pins and files, so each run is a copy of the query in a subtransaction. Queries with a single scan are spared that.
The rollback undid writes to temporary tables, but a second run skipped six values of a sequence, and a row of a cursor that its function fetched from. So a query that sets up a function which is both `VOLATILE` and `PARALLEL UNSAFE` is not run again. `VOLATILE` alone would also have counted `random()` and `clock_timestamp()`. A session's advisory lock can still be taken twice.
The first version crashed: the client's receiver allocates at its first row, and that memory went with the copy.
