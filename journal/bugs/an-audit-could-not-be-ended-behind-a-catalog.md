# An audit could not be ended behind a locked catalog

**Found by** a model-run test of recorded histories beside the plant's maintenance.

**It showed** as an audit mirror that stood still and let nobody in, with no fault, for the 230 s that it was watched.

**Cause.** An audit waited for the plant's lock on `pg_proc`, and replay waited for the audit. The mirror saw that, but ended the audit with `pg_terminate_backend`, whose look-up waited for the same lock.

**Fix.** It sends the signal itself, as it does for other sessions.

**Left.** `watch.cc` and `replay_wait.cc` still end sessions by a query. Neither had been shown to hang. The second did later, and both now send a signal.

**Cost.** None. **Test.** `test_audit_behind_a_locked_catalog.py`.
