# Revocations that cannot arrive

Both were known limits, and stay open.

**While the fibre or the sender is down.** A mirror gets the same bytes, none, whether or not the plant has revoked something. So it can only refuse all readers or none.
Refusing all would end every audit at each outage, and close the mirrors just when the plant is lost. Stopping the mirror does that, if an operator wants it.

**A password that was changed in lost WAL.** The sender is no superuser, so these are all the traces that it may read:

| Trace | Why it fails |
|---|---|
| `pg_roles` and `pg_user` | They are views, which mask the password and have no `xmin` |
| `pg_stat_sys_tables` | It names no role, and a crash resets it |
| The file of `pg_authid` in a base copy | It comes only with a whole copy, and the reseed from that copy ends the fault anyway |

A grant on the column `xmin` of `pg_authid` would name the role without showing a hash. It needs a superuser's step on every plant, and cannot tell a renewal from a new password. It was not built.

If the sender never read that WAL, a mirror could only refuse every password at a gap, and so every reader. If it did, as in a long cut, it could repeat which roles that WAL altered. That has not been tried.

**Test.** `test_password_changed_in_lost_wal.py`, expected to fail.
