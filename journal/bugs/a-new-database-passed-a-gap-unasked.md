# A new database passed a gap or a fork that no order was for

**Found by** a model-run test of the proof (the first case), and by model reasoning about it (the others).

**It showed** in four ways. Each time a database from beyond a gap or a fork took the old one's place, against promise 5.

- A mirror that was closed as `unanswerable` at a gap restarted with no receiver, was outvoted on a page, and rebuilt.
- A reseed was ordered while the mirror was not halted, and waited for a copy. A gap or a fork came first. At the fork, rows were lost that only the mirror had.
- The proof's own rebuild of a lone mirror was such a reseed.
- A mirror at a gap found its files damaged.

**Cause.** Each reason for a new database had its own guard, or none, and those looked only at the moment at which the wish arose.

**Fix.** One rule, where a database is replaced or patched. The new one must begin within the WAL that the old one has, or has had at hand, and must have its history.
Otherwise it needs leave, which only an order gives, for what the status showed at that time: a gap, a hole under repair, halted replay, damage, or a fork. Leave ends once the mirror is live, and leave for a gap ends at a fork.
A database that lacks leave waits, and the status asks for `pgdiode reseed`. `at_a_gap = "reseed"` gives leave at any gap, also with damaged files.
The proof also takes `unanswerable` for "no gap ahead" only while the mirror is as current as a live one, so it does not close a mirror that could serve at its gap.

**Cost.** An order that is given just after a start, before the status shows the halt, must be repeated. So must one that an earlier release stored.
A damaged mirror stays closed until the WAL that the old database has is at hand for the new one, and at a gap or a fork until an order.
It fetches only 1 GB beyond its replay, so with no sibling it needs an order too if the receivers evict its next WAL before a copy begins.
Two bytes of `notes` have new values, which earlier releases read as before.

**Guessed wrongly.** At first only a halt gave leave. But a mirror with a disk from before a reseed is closed before it can know of its fork, and the manual's cure is `pgdiode reseed`.
`test_pg_forks.py` showed that, so an order also has leave while the mirror is closed for lacking WAL that it has shown.

**Left.** A mirror that has lost its disk, its branch or its `pgdata` builds from whatever the plant has now.
If a damaged mirror's follower has stopped at that 1 GB and the new database begins in a later run, the joint is not compared: only a fork that the beacons show holds it back.

**Tests.** `test_unanswerable_at_a_gap.py` and `test_unordered_passing.py`. The simulator's operator now repeats an order that the status asks for.
