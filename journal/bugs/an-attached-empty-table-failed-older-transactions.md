# An empty table that was attached without its indexes failed older transactions

**Found by** a model-run test of clients.

**It showed** as 40001 on the parent after `CREATE TABLE ... (LIKE ...)` and `ATTACH PARTITION` in two transactions.

**Cause.** The index that `ATTACH` builds counted as a rebuild, like any on a table from an earlier transaction.

**Fix.** `feed/whole_tables.cc` lists the tables that have lost no row. A new index on one is no rebuild.

**Why no wrong answer comes of it.** A build leaves out only dead row versions. One that a snapshot can see has died by a delete or an update after the table's creation
committed, and each of those names the table's file in the WAL. A table is listed at that commit, if its file has its OID for a number. It leaves the list at the first such record, committed or not,
and when that file is dropped, as by any rewrite. It also leaves at a logged whole page or an extension's record, since another access method deletes in its own way.
A record that cannot be read, or one about a database, empties the list. Rows that an attached table brings are `newer_catalogs.cc`'s matter, as they already were with `INCLUDING ALL`.

That the new index is empty would prove nothing: all its table's rows may have died since the snapshot.

**Cost.** The header of each delete and update is parsed a second time while any table is listed. This was not measured.

**Not covered.** A table from before the mirror's start, or beyond the last 10,000, still counts as one with a past.

**Tests.** `test_an_older_transaction_outlives_an_empty_partition_that_is_made_and_then_attached`.
`RebuildsTest.AnIndexOnATableThatHasNeverLostARowIsNone` also has eight pasts after which the index must still count.
