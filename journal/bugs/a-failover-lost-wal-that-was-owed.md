# A failover lost WAL that was owed

**Found by** a model-written review of the known limits.

**It showed** only by reading: WAL that a cut had taken in a flood was lost if the plant failed over before it had been sent again. A plant with no slot to spare lost it too, and passed `check`.

**Cause.** The slot for repair was made only on the primary, [to spare the standbys a slot](../the-slot-keeps-unrepaired-wal.md#one-slot-or-two).

**Fix.** Each visit to a standby copies its slot before it moves that, if the primary has a slot for repair. `check` fails unless the primary has room for it, and the sender warns of a standby that has none.

**Tests.** `StandbySlotsTest.APromotedStandbyHasTheWalThatIsOwed` and the one after it, and `RepairSlotTest.ItLeavesThePlantItsLastSlots`.
