# A session that is spared for its transaction can begin another

**Found by** a model-run test of [the fix for a new extension](a-new-extension-ended-audits.md). `COMMIT; SELECT` in one message was answered without the plant's new library.

**Cause.** The gate only polled for the end of a spared transaction.

**Fix.** The mirror posts the databases that refuse readers in the memory that it shares with its standby, before it reloads `pg_hba.conf`. A session whose transaction began while its database was listed
ends at its first statement. The gate's polling is gone. Ending the session at its commit was weighed, and could lose the answer to the spared statement.

**Cost.** A spared session that stays idle keeps its connection until the restart.

**Test.** `test_spared_session_begins_anew.py`.
