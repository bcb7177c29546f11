# A synchronous standby that is over 4 s behind stopped shipping

**Found by** reading the code, and shown by a model-run test that delays the standby's replies by 5 s.

**Cause.** WAL leaves only after [a commit of the sender's own](../what-the-plant-has-confirmed.md) has been confirmed, and the server ended each such wait after 4 s.
A later wait cannot take up an earlier one: PostgreSQL waits only for a record that it has just written.

**Fix.** While enough of the named standbys are connected, a wait may last twice as long as the last one did. What counts as a proof is unchanged.
A waiting session heeds no client, shutdown or `DROP DATABASE`. So past 4 s the sender looks every 1.5 s from a new session, and cancels the wait if that is refused,
the standby has gone, or such a command runs. The last wait is kept only in memory, so a crash loop leaves no long ones. The choice among several hosts still waits for 4 s.

**Cost.** A sender that was killed or frozen [left its wait behind](a-stopped-sender-left-a-long-wait.md). A cut-off standby counts as connected until
`wal_sender_timeout`, so a move to it can be late by the rest of one wait. WAL that is held for over 10 s makes the sender reconnect, so such a plant is shipped in bursts.

**Tests.** `test_commits_are_shipped_while_the_synchronous_standby_is_5_s_behind`, `test_standby_far_behind.py` (12 s, with and without a spare) and `SlowStandbyTest`.
