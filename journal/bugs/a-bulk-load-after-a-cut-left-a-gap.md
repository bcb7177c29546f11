# A bulk load after a cut left a gap

**Found by** a model-run trial of repair.

**It showed** as a halt at a gap, after a cut of half the sized outage and then a load of twice the spool.

**Cause.** A blend at an eighth of a segment's actual life counted as its repair. The flood shortened that life, so blends that had been sent into the cut paid for it.

**Fix.** [WAL is owed](../wal-that-is-owed.md) until it has been sent again beyond the sized outage, and the spool keeps what the slot has passed.

**Tests.** `FloodScenarioTest.AFloodJustAfterACutEvictsNoneOfItsWal`, `SenderTest.AtItsUsualRateTheLogIsPaidForInTheSpoolAndThePlantKeepsNoMore`.
