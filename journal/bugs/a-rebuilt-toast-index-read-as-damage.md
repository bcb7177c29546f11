# A rebuilt TOAST index read as damage

**Found by** a model-run test of a recorded load. A long value was updated, and `REINDEX TABLE` rebuilt only the TOAST table's index. An older report failed with XX001, "missing chunk", which no client retries.

**Cause.** The commit names only the TOAST table and its index. A reader keeps no lock on those, so it did not count as having opened them.

**Fix.** In `preload/stale_snapshots.cc` they count as opened with their table, whose OID is in their names. The statement fails with 40001.

**Cost.** A look-up for each rebuilt relation that is newer than the snapshot. An older transaction fails even if it reads no long value of that table.

**Left, by reading.** A statement that is already running when the rebuild is replayed can still get XX001, since the check is at its start. It gets no wrong row.

**Test.** `test_a_report_gets_its_long_value_or_a_conflict_after_a_rebuild`.
