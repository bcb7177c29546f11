# A frozen server process left both senders waiting

**Found by** reading the code, and shown by a model-run test.

**Cause.** The server process that holds a sender's notice also takes it down, so a frozen one stayed first in line.

**Fix.** Each notice has a counter, and one that has stood still for 4 s is passed over. A sender gives its session up after 3 s, so
it never acts on such a place. The notice of a 0.3.0 sender has no counter, and is never passed over.

The first fix asked the plant when the session had last run a query. PostgreSQL shows that only to the same role, and with `track_activities` on.

**Tests.** The two `test_a_frozen_roster_process_` tests in `test_twins.py`, and `ANoticeThatStandsStillIsPassedOverOnceItsSenderHasGivenItUp`.
