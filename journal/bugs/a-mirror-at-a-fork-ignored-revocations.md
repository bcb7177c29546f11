# A mirror at a fork ignored revocations

**Found by** a model-run trial of rights. After a failover that lost 80 MB of WAL, or a `pg_upgrade`, a dropped account and an old password still worked on the halted mirror. Through its vault, a dropped role read rows that were written later.

**Cause.** The search for revocations dropped every entry at or before the replayed position, though after a fork that is a position of another history. It read no report of another cluster. A server of the past took logins and memberships from the mirror alone.

**Fix.** See [Rights after a fork](../rights-after-a-fork.md). A moment beyond the mirror also needs the login, the password and each membership of that moment.

**Tests.** `test_rights_after_a_fork.py`, `test_rights_of_a_mirror_that_lags.py`.
