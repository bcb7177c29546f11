# A loopback address led to the wrong mirror

**Found by** a model-run test of the operator's tools. With every mirror's status on 127.0.0.1, the strict port gave data 20 s old, and the fleet page showed a stopped mirror as its live sibling.

**Cause.** The address was passed on to other machines, which then asked their own mirror.

**Fix.** A balancer's trial refuses such a file. The parser does not, so a site that already runs one still starts, and [its mirrors keep the strict limit themselves](the-strict-port-gave-old-data-after-a-pause.md).
Where several nodes have one address, an answer counts only for the node whose name it has. Names are not compared elsewhere, since a renamed mirror keeps its old one until its turn to restart.

**Cost.** Such a file must be corrected before the balancer's configuration can next change.

**Tests.** `tests/e2e/sites/test_addresses_of_machines.py`, `tests/e2e/serving/test_strict_port.py`.
