# The strict port gave old data after a pause

**Found by** a model-run test that recorded clients' requests. A machine with the balancer and a mirror stood still for 11 s, and queries then got data that old.

**Cause.** Only HAProxy's checks kept the limit, and it passes queries on before its next check fails. The mirror did not know which sessions were strict.

**Fix.** The strict port sends a PROXY line first. The extension takes it off the stream, and ends such a session when bytes arrive after a deadline that only a live mirror renews.
The deadline is 2.5 s past the expiry of `live`, so a sound mirror ends no session that HAProxy would have kept.

**Weighed.** A second port needs a second listener in PostgreSQL and new firewall rules. A range of source ports is lost in NAT. A hook at the start of a query runs after its snapshot is taken.

**Cost.** Mirrors of 0.5.0 take no PROXY line, so HAProxy tells them apart by `/health/strict`, which is one more check of each mirror every 2 s. They keep the old weakness, and take up to 2 s longer to be used again.

**Test.** `tests/e2e/serving/test_strict_port.py`.
