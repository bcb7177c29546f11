# A full spool halved the link

**Found by** two model-run tests, of the link and of media.

**It showed** with no fault, on a link of 1.8 times the log: once the sender's spool was full, lag grew by 0.4 s each second.
No release had it.

**Cause.** [Repair before eviction](a-backlog-evicted-wal-that-had-no-repair.md) sent every byte twice, whatever the plant wrote meanwhile.

**Fix.** The sender orders last repairs, and waits for them, only while the plant writes less than a sixth of the link (`PlantLoad`).
It remembers an excess for up to an hour, or a plant that writes in batches would seem calm between them.
The cost is that a busy plant's WAL may again be evicted with no repair.

**Tests.** `SenderTest.ALogOfOverHalfTheLinkWaitsForNoRepairThoughTheSpoolIsFull`, `tests/e2e/shipping/test_needless_lag.py`.
