# The sender's visits failed a forced DROP DATABASE

**Found by** a model-run test that made and dropped a scratch database in a loop: 4 of 309 drops failed.

**Cause.** `WITH (FORCE)` fails if it meets a session that its role may not end, and the sender entered new databases at once.

**First fix.** It leaves a new database alone for 4 s. A visit to an older one could still meet a drop.

**Fix.** The session that the sender already has in its own database takes the other's `AccessShareLock`, by `pg_get_object_address`, which needs no privilege.
It keeps that until the visitor's process has gone, and `dropdb()` takes its lock before it looks for sessions. Every 200 ms the sender looks for a command that waits, and cancels the visit for it.
A drop that comes between the lock and the login waits for the one and blocks the other, so the lock is given up after 2 s.

**Cost.** No more connections, and three more short queries for each visit. A drop, rename or move can wait about 2 s, or 4 s if the sender freezes.
A revocation in a database that is under 4 s old comes up to that much later.

**Missed at first.** `pgdiode disclose` and a base copy's question about a skipped file entered databases without the lock. Both now use `Visit`.
A model-run test of that found two faults. A login for each file took so long, with 1,000 of them, that the plant ended the copy. And the copy's session could idle for longer than the lock lasts.
One visit now lists a database's files, with the settings of any other visit (`test_many_stray_links.py`, `test_forced_drop_beside_a_frozen_question.py`).

**Left.** A process leaves `pg_stat_activity` some microseconds before it leaves its database, and one whose login fails is not waited for.

**Tests.** `test_a_forced_drop_that_meets_a_visit_succeeds`, `test_nor_does_disclose_or_a_copys_question_about_a_stray_file_fail_one`, `test_the_senders_visits_do_not_fail_a_forced_drop_database` and `VisitTest`.
