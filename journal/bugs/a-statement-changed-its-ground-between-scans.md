# A statement changed its ground between scans

**Found by** a model-run trial of clients and connectors.

**How it showed.** A cursor called a function that scanned the plants for each row. Between two batches, a reload of the hub added or removed a historian, and the totals changed.
A plant's new setting did the same through a view. And `pgdiode.last_query` forgot who had been left out of the first batch.

**Cause.** A statement kept its snapshots, but took the fleet, the mirror's settings and its report anew for each of the client's messages.

**Fix.** The statement's `Readings` keep the fleet with which it began. The check for redefinitions also fails if a reload has brought the mirror's session other settings of the plant's since the transaction began. The report belongs to the client's query, in place of the message.

**What failed.** The first fix went by `pg_conf_load_time()`. A model-run trial showed that a new reader on the plant then failed unrelated statements, since the mirror reloads for that too. The mirror now writes a digest of the plant's settings.

**Test.** `tests/e2e/hub/test_changes_during_a_statement.py`.
