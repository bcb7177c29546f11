# An older plant took an infinite interval as finite

**Found by** a model-run test of what the code assumes of other software.

**It showed** as 5 rows for 3, with a hub on PostgreSQL 17 and a plant on 15.

**Cause.** Parameters cross in binary, and before 17 that form means 178 million years.

**Fix.** Such a constant stays on the hub. Any other such parameter fails the scan of an older plant. A join's keys are only compared, so they are sent as before.

**Cost.** A condition with such a constant pulls its rows to the hub.

**Test.** `tests/e2e/hub/test_types_that_a_plant_changes.py`.
