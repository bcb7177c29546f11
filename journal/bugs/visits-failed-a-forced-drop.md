# The sender's visits failed a forced DROP DATABASE

**Found by** a model-run test that made and dropped a scratch database in a loop: 4 of 309 drops failed.

**Cause.** `WITH (FORCE)` fails if it meets a session that its role may not end, and the sender entered new databases at once.

**Fix, in part.** It leaves a new database alone for 4 s. A visit to an older one, of some milliseconds, can still meet a drop.
The visits cannot be given up, since revocations need them.

**Tried, not built.** A second session, in the sender's own database, can make the drop wait: `pg_get_object_address('database', '{trial}', '{}')` takes the database's lock
with no privilege, until its transaction ends. With two plain sessions on 15, an owner's forced drop then succeeded. But each visit would take one more connection, which a revocation may need.
And a drop that comes between the lock and the visit's login would wait for the one and block the other, with all logins there, until the lock lapses.

**Cost.** A revocation in a database that is under 4 s old comes up to that much later.

**Tests.** `test_the_senders_visits_do_not_fail_a_forced_drop_database`. `test_a_forced_drop_that_meets_a_visit_succeeds` is expected to fail.
