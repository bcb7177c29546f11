# The fleet page misled when troubles overlapped

**Found by** a model-run test in Chromium.

**How it showed.** With a receiver and the only balancer down, a row said that both mirrors served readers, while psql was refused. A problem showed another's time, and a halted mirror went unnamed beside a dead receiver.

**Cause.** Balancers were added to a finished summary, and were no nodes. A historian had one time for each class of health.

**Fix.** A balancer is a node like any other, and readers count as served only if some balancer leads to a mirror. Each node's problem has its own time. A row names every node that is halted or unreachable.

**A balancer that answers and has no mirror** refuses readers too, as when only an audit mirror is open. Only the last of these ways to tell was built.

| Option | Verdict |
|---|---|
| Infer it from the mirrors' statuses | The balancer's machine may not see what the page's does |
| Begin a login through it | It forks a backend each second for each historian, and a TLS request that is dropped fills the mirror's log |
| **HAProxy answers the probe with a byte if its backend has no server** | It costs the mirror nothing. It misses a firewall that blocks only the SQL port |

**What failed.** Nodes with one text share a problem, so a dead balancer first took the time and the hint of a dead receiver. Problems now share an entry only if their hints are the same too.

**Tests.** `test_troubles_that_overlap.py`, `test_page_of_a_site_that_loses_a_machine.py` and `fleet_test`.
