# A statement changed its ground between scans

**Found by** a model-run trial of clients and connectors.

**How it showed.** A cursor called a function that scanned the plants for each row. Between two batches, a reload of the hub added or removed a historian, and the totals changed.
A plant's new setting did the same through a view. And `pgdiode.last_query` forgot who had been left out of the first batch.

**Cause.** A statement kept its snapshots, but took the fleet, the mirror's settings and its report anew for each of the client's messages.

**Fix.** The statement's `Readings` keep the fleet with which it began. The check for redefinitions also fails if the mirror's session has loaded settings since the transaction began. The report belongs to the client's query, in place of the message.

**Cost.** SQL cannot list custom settings, so any reload of the mirror interrupts a statement of several scans. It then gets a new transaction, which takes over if the earlier scans give the same rows.

**Test.** `tests/e2e/hub/test_changes_during_a_statement.py`.
