# A held cursor on a hub lost rows

**Found by** a model-run test of clients and connectors.

**It showed** as 80 or 100 rows for 90, when the plant changed rows that a cursor `WITH HOLD` had already passed. ODBC declares such a cursor for every query if `UseDeclareFetch` is set.

**Cause.** At the commit, PostgreSQL runs a scrollable cursor again, and skips as many rows as it has given. Its subquery then asked the mirrors afresh.

**Fix.** That of [half of a commit](one-statement-on-a-hub-saw-half-of-a-commit.md), at the same cost. A scrollable cursor keeps its transactions on the mirrors until PostgreSQL has stored its rows.

**Test.** `test_a_held_cursor_gives_each_row_once` in `tests/e2e/hub/test_one_moment.py`.
