# A new preloaded library ended the audits in its extension's database

**Found by** a model-run test of clients. The plant restarted with `pg_stat_statements` preloaded, during an audit in a database that had the extension. The audit was terminated, and a warning asked for a repair.

**Cause.** A library that awaited the restart counted as one that does not load, and a refused database lost all its sessions.

**Fix.** Such a database refuses only newcomers, and the warning says why. An open transaction goes on, as the plant had no such library when it began. Its session ends with it.
Grants of dangerous functions are still looked for there.

**Cost.** As before, that database takes no logins until every audit on the mirror has ended. Answers without a library that masks or logs would be wrong.

**Tests.** `test_audits_beside_a_preload.py`.
