# An idle REVOKE on a schema passed a hub's check

**Found by** a model-run trial of the fix for the hub's SQL files.

**It showed** when a file said `REVOKE ALL ON SCHEMA hr FROM bea`, or revoked `ALL TABLES IN SCHEMA hr` from her. The reload succeeded, and she still read the tables as a member of `PUBLIC`.

**Cause.** The check knew only a `REVOKE` that names a table.

**Fix.** It covers tables, schemas and functions, named or as `ALL ... IN SCHEMA`. The file fails if `PUBLIC` still has that right when it ends.

**Cost.** Such a file used to load. Now it fails, and takes the others with it until it revokes from `PUBLIC` too.

**Test.** `test_a_revoke_of_a_schema_or_a_function_counts_or_fails_its_file` in `tests/e2e/hub/test_sql_files.py`.
