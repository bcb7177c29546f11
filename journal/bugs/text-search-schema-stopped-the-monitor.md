# A text search configuration in its own schema stopped the monitor

**Found by** a model-run test of settings.

**How it showed.** With `default_text_search_config = 'search.tags'`, mirrors were `stale` with "permission denied for schema search", and no cure.

**Cause.** `pg_show_all_file_settings()` checks each value as its caller.

**Not fixed.** Only that function names the custom settings, and the role may call it in no other database. Going on without it
[gave wrong answers](unlisted-settings-gave-wrong-answers.md). So mirrors are closed until the grant, which they and the sender name.

**Open.** If the value is set for the sender's own database, PostgreSQL refuses its login. A value of the session's or the role's does not help, since an outranked one is checked too.
Only `template1` is sure to be there instead, and a session in it stops `CREATE DATABASE`. The trouble names the grant.

**Looked at again,** in the source of 15. `check_TSCurrentConfig` skips the lookup only outside a transaction or a database, where no SQL runs.
The lookup raises an error of its own, which ends the whole listing. `SHOW ALL` and `pg_settings` leave custom settings out.
We found no way to their names that needs no further right, and without the names mirrors answer wrongly.

**Tried,** on 15, as a role with the guide's grants:

| Way | Result |
|---|---|
| After `SET default_text_search_config`, in a parallel worker, or in a logical replication session | "permission denied for schema search" |
| In `template1`, which has no such schema | "permission denied for function", since a grant counts in one database |
| In a physical replication session, which looks up no schema | It runs no SQL |
| As a member of `pg_read_all_data` | It works. But that is a grant too, and far wider than the `USAGE` that mirrors ask for |

Staying open, and failing only `current_setting()` of an unknown name, was weighed. A library that a query loads would still miss its settings from the plant's files, with no error.

**Tests.** `test_a_text_search_configuration_in_its_own_schema_needs_no_grant` is expected to fail, and so is `test_a_text_search_configuration_in_its_own_schema_stops_no_mirror` without the grant.
