# A suspended process admitted a leaver

**Found by** a model-run test of readers' rights, and a model-run record of clients' requests.

**How it showed.** While `pgdiode restore` or a mirror's own process was suspended, a role that the plant had dropped logged in and read, 40 s later too.

**Cause.** Only the suspended process could shut anybody out. PostgreSQL has a session of its own, so Ctrl-Z does not stop it.

**Fix.** The process renews a lease of 10 s in the bulletin. Once that is over, the extension refuses readers' logins, and ends a session that reads a relation. A server of the past had the same mistake at one remove: it took today's rights from a suspended mirror's PostgreSQL. It now counts that as no answer.

**Cost.** A mirror whose process stands still for over 10 s no longer answers as `stale`. An open session can still ask for the state. Each statement reads the clock twice more.

**Test.** `tests/e2e/rights/test_readers_lease.py`.
