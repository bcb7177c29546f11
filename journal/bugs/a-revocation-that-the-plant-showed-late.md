# A revocation that the plant showed late waited for a minute

**Found by** reading, and reproduced with `remote_apply` and a synchronous standby whose replay was paused. A reader still read behind an audit 20 s after the plant had refused her.

**Cause.** The sender read a database's rights twice after a commit in the WAL. A commit that was still invisible then waited for the reading of everything, once a minute.

**Fix.** The sender goes on reading that database while `pg_locks` shows the commit's transaction. The header of a `COMMIT PREPARED` names none, so that took a minute until [a later fix](revocations-waited-for-a-whole-reading.md).

**Test.** `test_a_revocation_counts_behind_an_audit_once_the_plant_shows_it`.
