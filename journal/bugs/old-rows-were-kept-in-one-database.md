# Old rows were kept in only one database

**Found by** a model-run test of the manual. With `primary.keep_old_rows_s` and the example's `conninfo`, queries in the historian's database were cancelled as before.

**Cause.** A snapshot holds back pruning only in its own database, and the sender slept only in the one that it connects to.

**Fix.** It first slept in up to five databases, which [failed forced drops](kept-rows-failed-a-forced-drop.md). A WAL sender's feedback now covers them all.

**Tests.** `test_keeping_old_rows_spares_a_query_in_any_database`, `test_keeping_old_rows_lets_a_database_be_dropped`.
