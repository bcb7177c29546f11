# A reseeded mirror read ahead in WAL that the plant had abandoned

**Found by** a model-run record of clients under faults. After a restore of the plant and a reseed, a `DROP ROLE` that the restore had undone closed the mirror. And a new `REVOKE` did not count while an audit held replay up.

**Cause.** The receivers still held the abandoned run, which reached beyond the new history. The mirror took it for WAL that was yet to be replayed, and marked those positions as read.

**Fix.** The mirror reads no earlier run beyond where the plant says that its WAL ends. If it has read there before it hears the plant, it [forgets that, and reads again](a-revocation-that-the-plant-lost-shut-readers-out.md).

**Cost.** None.

**Test.** `test_abandoned_history_at_the_receivers.py`.
