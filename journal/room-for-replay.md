# Room for replay

## The problem

Readers and replay share the standby's table of locks. A reader that finds it full gets an error, but replay dies.
On 0.1.0, 21 of 64 transactions over 4,000 partitions failed, and one reader's advisory locks killed the standby at the plant's
next `CREATE TABLE`. A plant with 1,500 replication origins stopped it for good.

## Sizing is not enough

The table is sized from the count of files in the data directory, which needs nothing from the sender and is known before the server
starts. 333 more in `max_locks_per_transaction` cost 81 MB (`postgres -C shared_memory_size`, 18, 512 connections), so the readers'
share stops at 2,048. No size would hold what a reader can ask for.

| Way to know the room | Outcome |
|---|---|
| Count `pg_locks` | Not built. It takes longest when it matters, and the table's true size depends on the spare shared memory |
| Restart with a larger table whenever the plant grows | Not built. It ends every session, where shedding ends a few |
| Take as many advisory locks as replay is about to | Chosen. It is exact, and costs in proportion to the need |

A reader can still fill the table in the moment between that and replay. The standby then restarts, and says why.

The test of origins also found that making 3,000 of them ended every session. An origin's number hashes as a function's OID does, so the gate
took it for a change to a function that it watches. It no longer compares the keys of shared catalogs with those.

## Waits

The list of replay's waits for readers was incomplete, so it is now the other waits that are listed: for WAL, a disk or an operator.
Beside a client that does not read, two more held up a barrier: one that never finishes its login, and a process that heeds no signal.

At first we also ended a base copy for a sibling when it stood in the way. That failed a test in which the copy is slow for a second,
and would have thrown away hours of seeding. Our own reader of copies already bounds that wait.
