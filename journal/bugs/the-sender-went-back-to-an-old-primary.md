# The sender went back to an old primary

**Found by** a model-run test of failovers. After a switchover the old primary booted again, and the new one restarted. The sender reported a fork and shipped the old timeline. After the advised reseed, the mirror was `live` with 1 of 4 rows.

**Cause.** If no server had the shipped timeline, the sender took the newest that answered.

**Fix.** It goes to an older history at another address only if every listed server has answered and none has the shipped WAL, or after a `resend --copy` that follows its refusal. A standby's history counts too, since a cluster manager may start a primary as one.

**Wrong guess.** "Never ship an older timeline" breaks a restore from an old backup, and `pg_upgrade`. So a server at the last address is taken, and so is a cluster that was made later.

**Cost.** A restore to an older timeline needs `resend --copy` if a listed server is down, and the sender has restarted or the plant has moved.

**Tests.** `test_which_server_is_the_plant.py` and `find_primary_test.cc`.
