# The sender's visits failed a forced DROP DATABASE

**Found by** a model-run test that made and dropped a scratch database in a loop: 4 of 309 drops failed.

**Cause.** `WITH (FORCE)` fails if it meets a session that its role may not end, and the sender entered new databases at once.

**Fix, in part.** It leaves a new database alone for 4 s. A visit to an older one, of some milliseconds, can still meet a drop.
No more is possible without giving up the visits, which revocations need. By PostgreSQL's source, a session could hold the database's lock
and so make the drop wait, but not between its login and its first query, nor while it exits.

**Cost.** A revocation in a database that is under 4 s old comes up to that much later.

**Test.** `test_the_senders_visits_do_not_fail_a_forced_drop_database`.
