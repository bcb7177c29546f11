# A new cluster name, or a removed setting, ended audits

**Found by** a model-run test of audit mirrors. A failover to a server with its own `cluster_name` ended every audit. So did a restart of the plant without a custom setting that nobody read.

**Cause.** PostgreSQL takes either only at a restart, and the mirror restarted its standby at once.

**Fix.** The library in the standby makes `cluster_name` reloadable, so no mirror restarts for it. For a removed setting, an audit mirror restarts once no transaction is open.
Until then the library has `current_setting(name, true)` give NULL for it. Only to put the restart off would have given new sessions old values.

**Cost.** Until that restart there is no JIT, and `SHOW` gives an empty string where the plant gives an error. New rules for the plant's own time zone still restart at once, since times would be wrong.

**Test.** `test_audits_ended_by_a_restart.py`.
