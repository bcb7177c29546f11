# A new extension ended audits

**Found by** reading the manual against the promise that an audit is never cancelled.

**Cause.** A library that the plant preloads takes a restart of the standby, which came at once.

**Fix.** An audit mirror takes turns, as for a lock, and restarts once no transaction is open. Until then it warns, and refuses any database in which replay has created that extension.

If the extension was there first, [that refusal spares open transactions](a-preload-ended-audits-in-its-database.md).

**Test.** `test_the_restart_for_a_new_extension_waits_for_an_audit`.
