# A synchronous standby that is over 4 s behind stops shipping

**Found by** reading the code, and shown by a model-run test that delays the standby's replies by 5 s.

**Cause.** WAL leaves only after [a commit of the sender's own](../what-the-plant-has-confirmed.md) has been confirmed, and the server ends each such wait after 4 s.

**So far.** No fix was built. A waiting session does not notice that its client has gone, so a longer wait holds up the plant's shutdown and `DROP DATABASE` for as long.
The same timeout tells a deposed primary from the real one. A wait that doubles only while a synchronous standby is connected might serve both.

**Test.** `test_commits_are_shipped_while_the_synchronous_standby_is_5_s_behind`.

Open.
