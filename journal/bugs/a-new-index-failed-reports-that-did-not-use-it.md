# A new index failed reports that did not use it

**Found by** a model-run comparison with the plant. `ATTACH PARTITION`, or widening a column that has an index on an expression, failed older transactions with 40001.

**Cause.** A commit that builds an index named all the relations that it invalidates, and a transaction failed once it had opened any. But only the index can lack rows.

**Fix.** If a commit builds only new indexes, a query fails only if the executor has one of them open. The planner's lock says nothing, since it takes one on every index.

**A wrong guess** was that a plan needs an index only if it scans it. The planner also removes a join, or stops at its first match, because an index is unique. After the plant had mended duplicates by `UPDATE` and built such an index,
an older report counted 1 row where the plant's counted 2. The plant marks that index with `indcheckxmin` only if one of its own readers is as old. So for an older snapshot, the mirror's planner now takes a new index not to be unique.

**Not built.** Hiding the index from the planner would answer those queries too, but stored plans would still need this check.

**Left.** A transaction that was open on the plant when the standby started is judged without its first records, so its commit fails older reports. Reading those records again would lengthen every such start, to save one retry.

**Tests.** `test_report_beside_a_new_index.py` and `rebuild_guard_test.cc`.
