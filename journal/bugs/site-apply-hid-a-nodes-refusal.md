# `site apply` hid a node's refusal

**Found by** a model-run test of the operator's tools.

**It showed** as exit 0 and "has reloaded", while a removed person still read on the hub, or a mirror still admitted a revoked key.

**Cause.** The site's service sent SIGHUP and asked for no result. Nothing asked a node about its keys.

**Fix.** The service gives each program `reload` over its control socket, and then `confirm`, at which each node reads its key file.
A node takes no command until it has started, and the socket must be that very child's. A balancer or fleet page must listen.
The command fails and names each program that has not confirmed.

**Cost.** `site apply` waits for starts, and up to two minutes for a frozen node. It fails while any node is down, though the others take the change.
Each apply adds a line to the logbook of each mirror, and of one receiver on each machine. A mirror of 0.5.0 that waits for its turn confirms its file, but not its keys.

**Test.** `tests/e2e/sites/test_apply_is_confirmed.py`.
