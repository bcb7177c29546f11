# A snapshot listed no running transaction

**Found by** a model-run test of readers' transactions. With transaction 746 open, the plant's `pg_current_snapshot()` was `746:749:746` and the mirror's `746:748:`. An extract that uses it as a watermark never got that transaction's rows.

**Cause.** A standby keeps all running transactions in a snapshot's list of subtransactions, and PostgreSQL's function copies only the other list.

**Fix.** `preload/builtin_calls.cc` replaces the function, which is also `txid_current_snapshot()`, and lists those. It raises no new error.
JIT calls a built-in function by its symbol, and so would miss the replacement in just the large queries that an extract runs. `needs_fmgr_hook` sends it through PostgreSQL's wrapper instead.

**What differs from the plant.** A standby cannot tell a subtransaction from a transaction, so the list may have running subtransactions too. `pg_visible_in_snapshot()` rightly calls them invisible.

**Tests.** Both in `test_snapshot_as_a_watermark.py`. The second has a transaction with 150 subtransactions, and JIT where the server has it (here, only version 15).
