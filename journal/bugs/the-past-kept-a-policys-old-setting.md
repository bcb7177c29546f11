# The past kept a policy's old setting

**Found by** a model-run test of readers' rights.

**How it showed.** `ALTER DATABASE SET` lowered a custom setting that a policy reads. The past still showed the rows of the old value.

**Cause.** Only roles' own settings are taken from today.

**Fix.** `current_setting` is not among the functions that are proven safe, so such a policy is closed. See [the rule](the-past-showed-rows-that-were-hidden-since.md).

**Cost.** It needs `--allow`, and then goes by the old value.

**What failed.** Copying today's settings of the database was considered and dropped. It would miss the server's own settings, and would change the answers of reports that read a setting.

**Test.** `test_the_past_shows_nothing_that_the_plant_has_since_hidden` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`: `setting`.
