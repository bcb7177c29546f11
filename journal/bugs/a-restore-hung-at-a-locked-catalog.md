# A restore hung at a locked catalog

**Found by** the checks of release 0.5.0, and traced by a model-run test of restores.

**It showed** as "Restored", after which every login waited for ever.

**Cause.** The server counted as restored once its own session had adopted the plant's settings. After a long replay, that session was older than the lock.
Stopping at the last commit hid the first case, but any commit during the lock brought it back.

**Fix.** A new login must work at the stop, and in each database that has a locked catalog. Otherwise the command fails after 30 s with the reason, and `--out` still gives that moment.

**Cost.** One login. A lock that keeps logins out of one database refuses the moment for all.

**Tests.** `tests/e2e/past/test_hard_moments.py`, which no longer accepts a server that stays up.
