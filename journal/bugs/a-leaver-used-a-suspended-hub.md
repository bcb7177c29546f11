# A leaver used a suspended hub

**Found by** a look for the mistake that mirrors had, where somebody who had left could read while our process was suspended.

**It showed** when a hub's own process was stopped by a signal, and a person then left her group in the directory. Her session went on working.

**Cause.** Only that process reads the directory's groups and the revocation lists. PostgreSQL served on without it.

**Fix.** On a hub with a directory or client certificates, the process writes the end of a lease of 30 s to a file each second. The server reads it at each login and query.
Other hubs have no lease, since only a reload changes their people, and a suspended hub does not confirm one.

**Cost.** Such a hub refuses everybody while its process is suspended. Each query opens one small file. After the process resumes, a leaver has until its next look at the directory.

**Test.** `tests/e2e/hub/test_taking_access_away.py`.
