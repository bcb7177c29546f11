# Of two detaches in cloned databases, the second had no guard

**Found by** a model-run test of live mirrors. Two databases from one template each ran `DETACH PARTITION ... CONCURRENTLY` on the same table, and the commands overlapped.
An older report in the one that finished second counted 1 row for 2, with no error.

**Cause.** `RebuildFinder` remembered a pending detach by its table's OID alone, which clones share. The first database's second step took the mark away.

**Fix.** The mark is kept by database and OID. It costs nothing.

**Looked at.** The finder's locks and files are kept by transaction, which has one database. `OmissionFinder` shares its slots of tables among databases, which can only make a deletion seem later.

**Test.** `test_detach_in_cloned_databases.py`.
