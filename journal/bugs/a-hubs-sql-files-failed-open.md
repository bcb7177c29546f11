# A hub's SQL files failed open

**Found by** a model-run test of who may read what.

**It showed** when a plant renamed a column. A file that had closed a table by `CALL`, `SET SCHEMA` or `DROP` then failed, and the table stood open. A `REVOKE` on a plant's table did nothing,
and nor did one on a file's schema once a plant had a schema of that name. A file that granted all its functions to a reader gave her the superuser, even after the file was removed.

**Cause.** A failing file took the others with it only if it had one of three words. PostgreSQL only warns of a `REVOKE` by somebody who is not the owner.
The function that ran the files was `SECURITY DEFINER`, and passed between the files' role and the superuser with its grants.

**Fix.** A failing file leaves all out, unless PostgreSQL's parser shows that it only grants, and makes schemas and views with new names. That warning fails the file.
So does a `REVOKE` from one role, or of one column, while `PUBLIC` may read the whole table. The function is now in C, lends no rights and never changes its owner.
Files' cursors, deferred triggers and temporary tables no longer outlast the run in the superuser's session.

**What was rejected.** The supervisor could listen for the warning itself, but a file can hide it with `client_min_messages`.
The first check [missed some forms of `REVOKE`](an-idle-revoke-on-a-schema-passed-a-hubs-check.md).

**Cost.** A failing file that also fills a table now takes all others with it. A plant that makes a schema with the name of a closed one has the files left out until it is renamed.

**Test.** `tests/e2e/hub/test_sql_files.py`.
