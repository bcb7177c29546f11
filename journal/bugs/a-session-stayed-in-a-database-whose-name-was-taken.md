# A session stayed in a database whose name was taken

**Found by** a model-run test of databases that change under open sessions.

**It showed** after two databases swapped names: open sessions read the retired one, as `live`.

**Cause.** The gate matched sessions by their database's OID alone.

**Fix.** It remembers each database's names, and ends the sessions that asked for one that another database now has. A process's title tells which name it asked for. A plain rename ends nobody.

**Cost.** Such a session ends on an audit mirror too, even in a transaction, as when its database is dropped. A spared `READ COMMITTED` transaction would go on reading the retired database.

**Tests.** `test_database_changed_under_a_session.py`, `test_database_name_taken.py`.
