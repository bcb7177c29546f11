# Replay cancelled a hub's statement between its scans

**Found by** a model-run trial of [the fix that gave a statement one moment](one-statement-on-a-hub-saw-half-of-a-commit.md). No release had the bug.

**It showed** as 40001 for a cursor with a subquery, once the plant had vacuumed a table that it did not read.

**Cause.** The statement's transaction is one long query to a live mirror. Replay cancelled it, and nothing began another.

**Fix.** The hub keeps each scan of such a statement, with a digest of its rows. If the transaction is lost, it repeats them in a new one.
If all give the same rows, the new moment serves the whole statement, which goes on. That also saves most statements that the look for redefinitions interrupts.
To start the statement again would not do for a cursor, or for any statement that has sent rows or written a temporary table.

**Cost.** A query with one scan pays nothing. Others hash their rows, and keep up to 32 MB of questions.
A statement still fails if the rows that it has read have changed, since no mirror has them any more.

**The first test was a race**: it did not wait for the cancellation, and so passed now and then without a fix. It now waits until the mirror has ended the transaction.

**Test.** `tests/e2e/hub/test_cancelled_between_scans.py`.
