# A rebuilt TOAST index read as damage

**Found by** a model-run test of a recorded load. A long value was updated, and `REINDEX TABLE` rebuilt only the TOAST table's index. An older report failed with XX001, "missing chunk", which no client retries.

**Cause.** The commit names only the TOAST table and its index. A reader keeps no lock on those, so it did not count as having opened them.

**Fix.** In `preload/stale_snapshots.cc` they count as opened with their table, whose OID is in their names. The statement fails with 40001.

**Cost.** A look-up for each rebuilt relation that is newer than the snapshot. An older transaction fails even if it reads no long value of that table.

**What that missed.** A statement that was already running still got XX001, since the check is at its start. PostgreSQL has no hook where it fetches a long value, so `preload/lost_chunks.cc` watches the errors of a query or a `COPY`.
One from that fetch becomes 40001 if the snapshot is too old for any rebuild in its database. Real damage that coincides with a rebuild so shows only at the next try.

**Left, by reading.** A value that is fetched outside any query or `COPY`, as by a simple assignment in a `DO` block, can still get XX001. It gets no wrong row.

**Tests.** `test_a_report_gets_its_long_value_or_a_conflict_after_a_rebuild`, `test_a_running_statement_gets_its_long_value_or_a_conflict` and `test_a_running_copy_gets_its_long_values_or_a_conflict`.
