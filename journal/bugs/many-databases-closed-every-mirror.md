# A few hundred databases closed every mirror

**Found by** a model-run trial of the core at its limits, with 300 databases that had long names.

**Cause.** The inventory named each database that the sender had not seen. Beyond 32,000 bytes it drops the settings, without which no mirror opens.

**Fix.** It names ten and counts the rest. It also lists only ten tablespaces, which no mirror reads.

**Tests.** `PlantMonitor.InventoryNamesOnlyAFewOfTheDatabasesThatItHasNotSeen`.
