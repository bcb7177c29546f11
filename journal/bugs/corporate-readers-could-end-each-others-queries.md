# Corporate readers could read and end each other's queries

**Found by** trying the shipped PgBouncer file on real processes.

**It showed** as another person's query text in `pg_stat_activity`, and `pg_terminate_backend` ending it.

**Cause.** Everybody is the role `corporate`, and PostgreSQL gives a role those rights over its own sessions.

**Fix.** `examples/corporate.sql` takes the four functions from `PUBLIC` in the one database that PgBouncer leads to. A mirror's catalog
is the plant's, so the cost falls there too: its own roles need a grant to use them in that database. `SET ROLE` at login would not do,
since a reader can undo it, and `track_activities = off` would blind the mirror's own watch over readers.

**Test.** `test_people_who_share_a_role_can_end_only_their_own_queries`.
