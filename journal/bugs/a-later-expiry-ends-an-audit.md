# A later expiry or a higher connection limit ends an audit that holds replay back

Open.

**Found by** a model-run test of clients.

**It shows** as an audit that is ended 3 s after `ALTER ROLE ... VALID UNTIL` or `CONNECTION LIMIT`, if replay cannot reach that commit.

**Cause.** Ahead of replay, `access/lookout.cc` knows only that a commit changed a role's row. `HarmlessRoleChanges` compares the row's versions on the standby, which has the new one only once replay is there.

**Why it is not fixed.** These ways were thought through, and none was built.

| Way | Obstacle |
|---|---|
| The sender reports the expiry and the limit | It cannot read passwords. `ALTER ROLE ... PASSWORD '...' VALID UNTIL '2099-01-01'` would look harmless, and the old password would stay good for hours |
| Wait longer for replay | It delays every real revocation |
| Decode the row from the WAL | It is sound, but wide. The lookout must follow `pg_authid`'s file through rewrites ahead of replay, unpack page images, apply updates that carry only the changed bytes to the standby's row, and be sure that it has seen every record of the transaction. A mistake lets a revoked password in |

The last is the way to take. It must also keep an *earlier* expiry and a *lower* limit as losses, since the standby does not enforce them until replay.

**Test.** Expected to fail: `test_an_audit_outlives_a_change_that_gives_its_role_more`.
