# A text search configuration in its own schema stopped the monitor

**Found by** a model-run test of settings.

**How it showed.** With `default_text_search_config = 'search.tags'`, mirrors were `stale` with "permission denied for schema search", and no cure.

**Cause.** `pg_show_all_file_settings()` checks each value as its caller.

**Fix, in part.** The trouble and `check` give the grant that is needed, and the guide asks for it. The sender cannot do without: only that
function names the custom settings, a mirror that lacked one could answer wrongly, and the role may call it in no other database.

**Test.** `test_a_text_search_configuration_in_its_own_schema_stops_no_mirror`.
