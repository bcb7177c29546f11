# A grant on a locked catalog row passed the gate

**Found by** a model-run test of recent fixes to rights.

**It showed** as a reader who read password hashes for up to 2 s, after a transaction had locked `pg_authid`'s row in `pg_class` and granted that catalog in a savepoint.

**Cause.** The gate knew a pending grant by the age of the old row's `xmax`. That was a multixact here, whose number passed for an old transaction.

**Fix.** It looks for the new version of the row: one with a recent `xmin` that an ordinary snapshot does not see. A mere lock on the row, or a grant that has already committed, holds nothing back.

**Cost.** Two more short statements for each held commit that is asked about.

**Test.** `test_grant_on_a_locked_catalog_row.py`.
