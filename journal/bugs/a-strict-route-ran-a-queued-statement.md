# A strict route ran a queued statement on old data

**Found by** a model-run trial of clients and connectors.

**How it showed.** Two statements came in one message on `north.strict`, and the fibre was cut during the first. The second began 12 s later, and answered.

**Cause.** The mirror looked at its age only when bytes arrived. On the strict port HAProxy ends such a session, but a route has no balancer.

**Fix.** It also looks as each query starts, in the hook that checks rights.

**Test.** `test_a_statement_that_waits_behind_another_is_strict_too` in `tests/e2e/hub/test_routes.py`.
