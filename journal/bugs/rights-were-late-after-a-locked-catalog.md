# Rights were late after a locked catalog

**Found by** a model-run test of rights. After a catalog had been locked for 28 s, row security did not count behind an audit, and a dropped table ended the audit.

**Cause.** Every failed visit to a database was taken for a refusal, so after the second the sender stayed out for a minute and sent only an outline. The second that each visit waited for the
lock also counted as work, which put off the next report on all databases by 20 s.

**Fix.** Only an error that names `pg_hba.conf` gets the long waits. After any other, the sender returns in a twentieth of the time that the trouble has lasted, between 2 s and a minute.
A reading waits 100 ms for a lock, and a failed visit is no work unless it ran into the statement's timeout.

**Cost.** While a catalog is locked, the plant's log gets a line every 2 s, and later fewer.

**Tests.** `tests/e2e/rights/test_rights_after_a_locked_catalog.py`.
