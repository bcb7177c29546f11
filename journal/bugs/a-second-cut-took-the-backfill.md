# A second cut took the backfill of a flood

**Found by** a model-run trial of repair.

**It showed** as a gap after two cuts, of which each healed by itself.

**Cause.** One visit at any age ended a backfilled segment's repair, and the slot then let it go.

**Fix.** A flood is sent in [rounds](../wal-that-is-owed.md), of which the first and the last lie a sized outage apart.

**Tests.** `FloodScenarioTest.ASecondCutMayTakeTheFirstRound`.
