# Files that change under a snapshot

## The problem

Two faults had one root: the mirror judged a rebuild only by the files that its transaction made and dropped.

- `pg_repack` fills a new table in one transaction, swaps `relfilenode` in `pg_class` in a later one, and drops the old file in a third. The swap makes and drops nothing.
  An older report on a live mirror counted 0 of 20,000 rows in 14 of 20 tries. On the plant it gets them all, because `pg_repack` waits for it.
- A rebuild was dated by the last file that it made, which is an index's. A report that began during `VACUUM FULL` of a table with two indexes failed in 9 tries of 9. A stock standby answered them all.

## Finding any new file

All but the last option were rejected by reading PostgreSQL's source, and were not built.

| Option | Result |
|---|---|
| Decode the update of `pg_class` from the WAL | The record has no old value, and may hold only a suffix of the row or a compressed page. The file of `pg_class` itself moves |
| Fail by the commit's invalidations | A swap invalidates what `GRANT`, `ANALYZE` and `ATTACH PARTITION` do |
| Post each such commit as a candidate, and let the session check it | Routine `ANALYZE` would push real rebuilds out of the list, and one `GRANT` on 8,192 tables would fail everybody |
| **The session compares the table's row in `pg_class` with its snapshot's** | Chosen. It needs no state, and does not care how the file was changed |

Each table in a statement's range table costs one look-up in the catalog cache. Only if the snapshot does not see that row's `xmin` does an index scan fetch the older row. `ANALYZE` updates the row in place, so it never causes the scan.
With a function that reads 365 partitions 3,000 times beside an `ANALYZE`, the mirror took 0.20 to 0.24 CPU seconds and a stock standby 0.23 to 0.28, in three runs on a busy machine.

Indexes need no such check. An index is built on the table that it serves, and that build is already a rebuild of the table.

A rebuild of `pg_class` can drop the older row. The session then cannot tell a swap from a `GRANT`, and fails. That is a needless failure where a wrong answer was the alternative.
The first test of it passed with the check removed: the plant pruned the old row from a full page, which is an ordinary conflict. The test now keeps both rows on a page with room.

## When a rebuild can no longer take rows away

A new file lacks only rows whose deletion had committed before the file was filled. So a snapshot is safe if it sees every deletion that the table had before the commit.

- `cluster_rel()` holds `AccessExclusiveLock` on the table before it makes any file. `reindex_index()` and `DefineIndex()` hold `ShareLock` on the table before they make the index's file.
- Both conflict with a writer's `RowExclusiveLock`, and both last until the commit. A writer logs its commit before it gives up its lock.
- So every deletion precedes, in the WAL, the first file that is made for that table.

The first guess was to date the whole commit by its first file. That is wrong for `REINDEX TABLE a; REINDEX TABLE b` in one transaction, since `b` can lose rows while `a` is built. A test shows it.
The WAL does not say which table an index belongs to, and `ShareLock` is not logged. So the mirror posts, for each locked relation, the first file made after its lock, and the session maps indexes to tables.

Three cases keep the later date. `ALTER INDEX ... SET TABLESPACE` makes a file with no lock on the table. A lock that only a checkpoint lists may belong to a subtransaction that gives it up. A TOAST index's lock says nothing of the main table's writers.

We first took any lock on an index as keeping its table's writers out. An independent test got 60 rows for 100 that way: `ALTER INDEX ... SET` locks only the index, a stored `DELETE` opens none, and a later `REINDEX` in that transaction left the rows out.
So an index's lock now counts only if the next file is that index's own, and still is at the commit. A transaction that builds one index twice therefore keeps the later date.
A catalog's lock never counts, since its writers unlock it before they commit.

Afterwards no report failed in three tries each, with `VACUUM FULL` on 14 and 15, and with `REINDEX TABLE` on 18.
