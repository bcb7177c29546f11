# A hub sent the wrong setting of history

**Found by** a model-run trial of history.

**It showed as** 640 rows for 400 with history off, if the plant had turned it on for the role, and 400 for 640 from a cursor that was fetched after it was turned off.

**Cause.** The hub sent `off` only after it had once sent `on`, and read the setting at the first fetch.

**Fix.** A scan takes the setting as its statement starts, and always sends it. A scan that had no other setting to send now has one more prepared statement in its pipeline, and no further round trip.

**Test.** `tests/e2e/lake/test_history_columns.py`, `check_the_hubs_setting`.
