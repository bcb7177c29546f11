# A dead balancer was live

**Found by** a model-run test of the operator's tools. With the only balancer frozen, the fleet page said `live` and gave its address to query.

**Cause.** Balancers were only listed, and never tried.

**Fix.** The page and `pgdiode status` connect to each ordinary port, end the stream, and wait for the balancer to close it. A connection alone proves nothing, since the kernel accepts it for a frozen process.
One that fails is a problem, and is not recommended. HAProxy closes such a connection itself, so a frozen mirror is not blamed on it, and logs nothing.

**Cost.** One connection a second to each balancer, which the page's machine must be able to reach. A balancer with only an audit port is not listed, and so is not tried.

**Later.** A model-run trial of the fixes found a false alarm: the page tried another machine's loopback address on its own machine. On a site of several machines, a balancer on loopback is now neither listed nor tried.

**Tests.** `tests/e2e/sites/test_balancer_on_loopback.py`, `tests/e2e/monitoring/test_balancer_in_the_status.py`, `tests/e2e/sites/test_addresses_of_machines.py`.
