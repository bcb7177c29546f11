# A removal on a hub waited for other things

**Found by** a model-run test of who may read what, and a model-run test of clients and connectors.

**It showed** when a person's own long query made 38 of 38 reloads fail that would have shut her out. A revoked certificate went on logging in while a historian's key file was missing,
or if the second of two revocation lists was cut short. And any reload installed a server certificate that the hub had refused, after which nobody could log in.

**Cause.** People and SQL files changed in one transaction, and keys and certificates were taken all or none. Only the first list was parsed. Only the periodic check examined a new certificate.

**Fix.** A reload first shuts out whom it removes, in a transaction of its own, and that stands if the rest is refused. After 8 s it ends the queries in its way, unless it is proven only to add views and grants.
One function reads keys and certificates for a start, a reload and the periodic check. It takes each file by itself, and parses all blocks as the server does.

**What did not work.** A model-run trial of the fix found that a file with a typo ended the queries in its way, and was then refused. A dry run now comes first.
It renames the schemas and the files' role, which locks no table, runs the files and rolls back. If the present files fail in it too, as they may if they make an extension, it proves nothing and the queries are ended as before.
The trial also found [two removals that still waited](an-sql-file-kept-a-persons-access-to-a-hub.md).

**Cost.** A refused reload no longer changes nothing. A reload can end a long query of a local table. A reload is refused while the certificate's file holds a bad renewal.

**Test.** `tests/e2e/hub/test_taking_access_away.py`.
