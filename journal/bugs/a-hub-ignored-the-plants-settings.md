# A hub ignored the plants' settings

**Found by** a model-run test of an engineer's everyday work.

**It showed** on a plant in `en_GB`, where `day >= '01/12/2026'` counted 354 rows for 31, and a text search found none of 365.

**Cause.** The hub had PostgreSQL's built-in settings and UTC, and read none of the plants'.

**Fix.** It reads 17 settings with each plant's catalog. Those on which the plants agree go into its configuration, below the operator's, and the SQL files run again.
Where they differ, a query fails if it has a value of a type that the setting affects, until the operator or the session chooses. `UTC` and `Etc/UTC` are no difference.

**What did not work.** The hub's long sessions on the mirrors never saw an `ALTER DATABASE SET`. It now logs in again when that catalog changes.

A model-run trial of the fix found two faults in it. Every row value counted as affected by every setting, so `jsonb_each()` was refused. Now only its fields count.
And the hub stopped following a plant that hid `pg_settings` or `pg_db_role_setting`. It no longer reads the first, and where the second is hidden it logs in again every minute.

**Cost.** A site whose plants differ in time zone or date style must choose one. The settings are those of one role at each plant, and reach the hub up to 10 s late.

**Test.** `tests/e2e/hub/test_settings_of_the_plants.py`.
