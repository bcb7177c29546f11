# A hub took a busy cursor for idle

**Found by** a model-run test of the hub.

**How it showed.** A client fetched 100 rows every 50 ms. After 7 s the plant added a column, and 1.2 s later the hub ended the session.

**Cause.** `end_blockers` went by the age of the transaction. Such a client is idle between any two fetches.

**Fix.** It goes by how long the session has been idle.

**Cost.** A transaction that keeps working can now hold up a change for 5 minutes, as a running query can.

**What failed.** Nothing.

**Test.** `test_a_cursor_that_is_being_fetched_is_not_taken_for_idle` in `tests/e2e/hub/test_readers_beside_a_change.py`.
