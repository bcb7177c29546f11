# A shared port was opened while it was being closed

**Found by** a test that failed twice in many runs of CI. The first time, we blamed the stopped process, and made the test wait for the port. That was wrong.

**Cause.** Historians of one receiver share the link's socket, which a table of weak pointers finds. When the only holder had failed, its pointer expired before its socket was closed.
Another historian that started just then found no socket to share, and its port in use. Both had then failed, so the process ended. The log has both failures in one millisecond, but no test forces the race.

**Fix.** A socket stays in the table until it is closed, and whoever needs it meanwhile waits.
