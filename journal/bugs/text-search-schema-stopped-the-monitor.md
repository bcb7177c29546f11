# A text search configuration in its own schema stopped the monitor

**Found by** a model-run test of settings.

**How it showed.** With `default_text_search_config = 'search.tags'`, mirrors were `stale` with "permission denied for schema search", and no cure.

**Cause.** `pg_show_all_file_settings()` checks each value as its caller.

**Fix.** Only that function names the custom settings, and the role may call it in no other database. The sender now goes on without it, with the names
that stored SQL reads and those that it remembers, and says so in the inventory. The mirror's library then makes an error of each NULL from
`current_setting(name, true)` that the sender has not confirmed. The first fix only named the grant, and left mirrors stale.

**Cost.** Until the grant, mirrors run without JIT, a setting that is a real crosses with six digits, and a server-wide `application_name` does not cross.

**Open.** If the value is set for the sender's own database, PostgreSQL refuses its login. A value of the session's or the role's does not help, since an outranked one is checked too.
Only `template1` is sure to be there instead, and a session in it stops `CREATE DATABASE`. The trouble names the grant.

**Tests.** `test_a_custom_setting_that_the_sender_cannot_list_is_refused_and_not_null`, and `test_a_text_search_configuration_in_its_own_schema_needs_no_grant`, whose case `database` is expected to fail.
