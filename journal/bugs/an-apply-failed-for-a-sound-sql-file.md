# An apply failed for a sound SQL file

**Found by** a model-run trial of the fixes.

**How it showed.** An apply restarted the hub while a mirror was down, and failed for a view that had not changed.

**Cause.** The files were judged before that mirror had told the new hub of its tables.

**Fix.** The hub keeps the digests of the files that have run. While a historian is unheard, those fail no apply.

**Cost.** One more small file in the hub's `data_dir`. A new file that needs the missing tables still fails the command.

**Test.** `tests/e2e/sites/test_sound_sql_file_at_a_restart.py`.
