# Readers took replay's room

**Found by** a model-run test of clients, for buffers, and by reading the code, for locks.

**It showed** as a standby that died, with all its sessions. One reader opened as many cursors as there are buffers. Another filled the table of
locks again and again, which took 2 s to hit the moment between the mirror's look for room and replay.

**Cause.** Nothing guarded the buffers, and no look from outside can close that moment.

**Fix.** Sessions sample the pinned buffers as they read commands. Above two thirds, `BufferRoom` disconnects the reader with the most memory, since
PostgreSQL does not say whose pins they are. For locks, the replay library has replay wait for room, up to 10 s, while the mirror makes it.

**Cost.** A reader with a large sort may be disconnected before the one with the cursors.

**Still open.** Without the replay library, as on PostgreSQL 14, the race for locks remains. With very few buffers, a loop inside the server could
pin the last third between two looks, which are 40 ms apart.

**Tests.** `test_a_readers_open_cursors_do_not_crash_the_standby`, and `tests/e2e/bugs/test_full_lock_table.py`.
