# Old rows were kept in only one database

**Found by** a model-run test of the manual. With `primary.keep_old_rows_s` and the example's `conninfo`, queries in the historian's database were cancelled as before.

**Cause.** A snapshot holds back pruning only in its own database, and the sender slept only in the one that it connects to.

**Fix.** It sleeps in each database that it has entered, up to five, and warns of any other. It leaves templates alone, and hangs up where a command has locked the database.
Feedback from a WAL sender would cover all databases, but takes a second stream of the WAL, or the slot, where it would outlast the sender.

**Cost.** With that option, two connections for each database. A frozen sender can fail a `DROP DATABASE` until its queries have lapsed.

**Tests.** `test_keeping_old_rows_spares_a_query_in_any_database`, `test_keeping_old_rows_lets_a_database_be_dropped`.
