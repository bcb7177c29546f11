# A cut before a takeover was never repaired

**Found by** a model-run test of the link.

**It showed** as a gap after a cut of 5 s that a takeover ended, on a plant in steady service.

**Cause.** A spare's frames are in no blend. Visits had 3% of the link, began with the oldest range, and had been spent while the
spare was muted.

**Fix.** A muted sender makes no visits. A spare's runs have a schedule of their own, with a quarter of the link, which begins at
the takeover with the youngest ranges. Receivers therefore collect the spare's copy of the log sooner than before.

**Tests.** `RepairScheduleTest.VisitsThatStartLateBeginWithTheYoungest`, `tests/e2e/shipping/test_repair_turns.py`.
