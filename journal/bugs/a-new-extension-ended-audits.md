# A new extension ended audits

**Found by** reading the manual against the promise that an audit is never cancelled.

**Cause.** A library that the plant preloads takes a restart of the standby, which came at once.

**Fix.** An audit mirror takes turns, as for a lock, and restarts once no transaction is open. Until then it warns, and refuses any database in which replay has created that extension.

**Left.** If the extension was there before the plant began to preload it, that refusal ends the audits in its database, since their answers could be wrong.

**Test.** `test_the_restart_for_a_new_extension_waits_for_an_audit`.
