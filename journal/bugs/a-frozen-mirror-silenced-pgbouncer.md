# One frozen mirror silenced PgBouncer

**Found by** a model-run test of clients.

**It showed** as 15 s with no answer to any corporate login, beside a live mirror. Of 400 people who connected at once, about 90 failed.

**Cause.** A pool logs in to one server at a time, and `examples/pgbouncer.ini` makes each client need a login. It let one login take
15 s, and a client wait only 5 s.

**Fix.** Those limits are now 2 s and 30 s. The cost: while a port has no mirror, a first query can wait 30 s for its error.

**Test.** `test_one_frozen_mirror_does_not_silence_pgbouncer`. The crowd depends on the machine's speed, so it has no test.
