# A closed database hid a dangerous grant

**Found by** reading. When the plant opened or copied a database that had refused connections, a reader with a grant on `pg_read_file` there could use it for up to 2 s.

**Cause.** The mirror cannot audit such a database, and let readers into it before the next routine audit.

**Fix.** While any database but `template0` refuses connections, readers enter only those that the last audit saw. A commit that changes a database then brings the next audit forward.

**Cost.** On such a plant, a new database refuses readers until that audit ends. Holding the commit like a dangerous grant would have ended every session.

**Left.** `template0` is taken to be as `initdb` made it.

**Test.** `test_grant_in_a_closed_database.py`.
