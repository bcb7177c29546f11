# A hub knew only the kept tables that a session had met

**Found by** a model-run trial of history.

**It showed as** only today's rows of a table that another historian keeps, with no error.

**Cause.** A session learnt the kept tables from the mirrors that it asked.

**Fix.** The hub asks every mirror, and saves the names with its survey. The survey's own query would not do, since it reaches only one mirror of each historian. It costs a connection to each mirror and a query every 30 s, on a hub with several historians.

**Test.** `tests/e2e/lake/test_table_that_only_another_historian_keeps.py`.
