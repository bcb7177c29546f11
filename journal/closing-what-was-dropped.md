# Closing what the plant has dropped

## The problem

[A report](rights-by-report.md) gives the state of the catalogs about once a second. A `REVOKE` that is followed at once by a `DROP` is in no such state, so the reader went on reading that table while an audit held replay.
A view that was swapped for an older, narrower one by renaming was compared only with itself. And the sender looked for a large object's new owner among the last 1,000 rows written.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Count every drop as a lost right | Retention drops a partition each night, which would end every audit |
| Look in the WAL for a commit that names the table before the one that drops it | A `DETACH` before a drop looks the same. It misses a drop of the schema, and in a backlog there is no WAL to look at |
| Let a transaction open only what the newest report has | The right rule, but reports are partial, so absence from one says nothing. The whole list would have to cross with each new table |
| Report each drop, and the whole list each minute. Refuse the query, and leave the session | Chosen |

A dropped object fails on the plant too, so this ends no audit that the plant would let run. The list makes it independent of the sender's memory.

## What needed care

- **A transaction that has the table open.** The plant's `DROP` would have waited for it. At the permission check the lock is always held, so it tells nothing, and `LOCK TABLE`, which `pg_dump` relies on, calls no such hook.
  The closed objects therefore come as a setting. A session reloads between statements, and what it has locked then, it had open before. In shared memory, each transaction would have had to record all that it opens.
- **A plant that is rebuilt.** A list can bear a position that the rebuilt plant reaches again by other WAL. It then lacks that plant's new tables, and a live mirror refused one for a moment, in two runs of six.
  So a list is held only against the objects that the standby has as it arrives. An object that replay makes later waits for its own drop, or for the next list.
- **A table that is swapped each night.** The plant never lacks it, so failing it would be a false alarm. It is compared with the table that now has its name, and a drop is reported 3 s late so that the grants can follow.
- **A function that runs as its caller.** It shows no row by itself, and the planner may inline it past our hook, so it is not closed. But a policy can call it by name, so one that is made again counts as replaced.
- **Large objects.** Closing all of them at any change of `pg_largeobject_metadata` needs the WAL, which a backlog withholds. The sender now reports the ends of each range of OIDs with one owner, in blocks of 4,096.
  A million objects of one owner make 245 entries. Owners that alternate cost 9 bytes an object before packing.
- **An unlinked large object within a range.** The sender first ended a range at each missing OID, but only if a member of `pgdiode_readers` could read by owning. A mirror with another group of readers missed the object.
  A count or a digest of each block costs least, but cannot tell a new object from a lost one, so every append would close up to 4,096 objects during an audit.
  The report now has a bit for each object whose owner has a member that can log in. That is 9 bytes for each 32 OIDs that hold any, before packing, against 18 for each hole.
