# A wrong visibility bit from the plant closed a mirror

**Found by** model reasoning about false alarms (K31). `test_needless_alarms.py` shows it.

**How it shows.** The plant ships a visibility map with a wrong bit while a transaction with over 64 subtransactions is open there. The mirror withholds the map, so its answers are right.
It then restarts its standby to clear the bit, and stays closed until that transaction ends. A sibling waits for its turn.

**Cause.** Only a start clears a bit, and PostgreSQL lets nobody into a standby that starts from such a checkpoint.

**Fix.** The standby [stores its own list of running transactions](../one-queue-of-restarts.md#a-start-among-overflowed-subtransactions), so that start opens at once. The restart stays: without it, index-only scans of that table are slow until some other start.
