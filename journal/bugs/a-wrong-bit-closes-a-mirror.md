# A wrong visibility bit from the plant closes a mirror (open)

**Found by** model reasoning about false alarms (K31). `test_needless_alarms.py` shows it.

**How it shows.** The plant ships a visibility map with a wrong bit while a transaction with over 64 subtransactions is open there. The mirror withholds the map, so its answers are right.
It then restarts its standby to clear the bit, and stays closed until that transaction ends. A sibling waits for its turn.

**Cause.** Only a start clears a bit, and PostgreSQL lets nobody into a standby that starts from such a checkpoint. No standby can avoid the second part.

**Not fixed.** Since the map is withheld, right answers no longer need the restart. But without it, index-only scans of that table stay slow until some other start, and all buffers are searched 20 times a second for as long.
The better fix puts a restart off while the restartpoint is one that would not open. The custody does not know that yet, and it was not built.
