# A sender that froze in a query's result held up the plant

**Found by** a model-run test that froze the sender on a plant with 8,000 tables.

**How it showed.** `CREATE INDEX CONCURRENTLY`, `DROP DATABASE` and a smart shutdown waited for as long as the freeze lasted.

**Cause.** A server process that waits to write heeds no timeout, and keeps its snapshot.

**Fix.** Results that grow with the catalogs are kept in a cursor `WITH HOLD`, and fetched in pieces of 32 kB, which a socket takes whole.
A watchdog was the other way, but that would be a process for each session, and would freeze with a container. Sessions also set `tcp_user_timeout`.

**Cost.** A round trip for each piece, and a temporary file on the plant for a result of over 2 MB.

**Tests.** `test_a_sender_that_freezes_in_a_querys_result_holds_up_no_command`, and `RowsInPiecesAreTheSameRows`.
