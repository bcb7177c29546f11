# A custom setting slowed every scan of a hub

**Found by** a model-run test of the hub's latest fixes.

**How it showed.** After `SET app.user_name`, scans took 20 to 900 times as long. If the plant hid `pg_proc`, every view failed. If it revoked `pg_get_ruledef`, every table did.

**Cause.** Each scan and rescan searched the plant's code for the setting, even for a plain table. One `EXECUTE` made it compare every function with every other.

**Fix.** Only a view or a table with a policy is searched, and a rescan repeats that only if the settings have changed. `EXECUTE` adds all code once.
If the plant hides what the search needs, views are judged by `pg_rewrite` alone.

**Cost.** The first scan of a view still takes some milliseconds longer. A policy or a function that cannot be searched still fails the query, as does any view if `pg_rewrite` is hidden.

**What failed.** Skipping the search in all rescans was rejected, since a statement can call `set_config` between two of them.

**Test.** `tests/e2e/hub/test_custom_settings.py`.
