# An import at a full receiver moves the gap

**Open.** **Found by** a model-run test of the fixes for exports. Each import evicted the WAL just after the gap, which so doubled with each trip.

**Cause.** Room is made from the live run's oldest end, which is what the mirror needs next.

**Not tried.** Making room from the newest end that the sender still holds, or from what mirrors have fetched of the import.

**Test.** `test_carried_wal.py`, which is expected to fail.
