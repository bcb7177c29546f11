# A backlog evicted WAL that had had no repair

**Found by** a model-run test of the link.

**It showed** as a gap after a cut of 1 s, while the sender caught up on a backlog larger than its spool.

**Cause.** New frames go before repair, which keeps 3% of the link, and any segment that had been sent could be evicted. So WAL
that was safe in the slot pushed out WAL that had been sent once.

**Fix.** A segment stays until it has had a visit or a blend at an eighth of its age. Visits are ordered ahead of eviction, and
blends now stamp the segments that they pass, so that a restart knows of them. The sender stops waiting when the slot is half
full.
A backlog beyond the spool takes about twice as long.
At first a run's first frame waited too, and beacons then said that the primary was down. That frame now uses the spool's reserve.

While the plant is busy, waiting for repair [made lag grow without end](a-full-spool-halved-the-link.md), so the sender evicts as before.
[A flood that has ended](a-flood-that-had-ended-got-no-repair.md) has a rule of its own.

**Tests.** `SenderTest.ABacklogPushesOutNoWalThatHasHadNoRepairWhileTheSlotHasRoom`, `tests/e2e/shipping/test_repair_turns.py`.
With blends and whole live waves beside the visits, a backlog took 48 s in a scenario that allows 40, so both now pause meanwhile.
