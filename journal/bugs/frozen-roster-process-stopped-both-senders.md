# A frozen server process left both senders waiting

**Found by** reading the code, and shown by a model-run test.

**Cause.** The server process that holds a sender's notice also takes it down, so a frozen one stayed first in line.

**Fix.** A notice is ignored once its session has had no query for 4 s, by the plant's clock. A sender gives its session up after 3 s, so
it never acts on such a place. PostgreSQL shows that time only to the same role, and with `track_activities` on.

**Tests.** `test_a_frozen_roster_process_does_not_stop_both_senders`, and `TheNoticeOfAFrozenServerProcessLapses`.
