# The first hash split was laid to another table

**Found by** a model-run test of audit mirrors. After a deletion, one transaction updated a log table and then copied rows into a table with a hash index. An older audit found 1,166 rows for 1,200 by that index.

**Cause.** [`OmissionFinder`](brin-and-hash-indexes-forget-rows.md) takes a split's table from its transaction's last insertion or update. It reads insertions only once it has seen a hash record, but it always reads updates.
`COPY` logs its rows before their index entries, so the first split since the mirror's start was laid to the updated table, in which nothing had been deleted.

**Fix.** Updates count for that only from when insertions do. A split whose table is unknown counts after a deletion in any table.

**Cost.** That first split can fail an older query of the index, or wait for an audit, when another table had the deletion.

**Test.** `test_first_split_of_a_hash_index.py`.
