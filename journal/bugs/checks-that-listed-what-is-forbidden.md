# Three checks listed what is forbidden

**Found by** a model-run trial of rights, and by reading. A person without `direct` changed a policy's setting through a domain, an aggregate or a default. A person left default privileges on a hub. The planner of a server of the past could call a closed function.

**Cause.** The hub searched function bodies for some kinds of node, and listed four commands. The past checked only in the executor and for `SECURITY DEFINER`.

**Fix.** The mirror judges each function as it is about to run, in a statement that the hub has marked. A hook cannot tell who named a function, so one is allowed if a view, policy or index of a relation that the statement has locked depends on it. A checked body can therefore call such a function while that relation is read. The hub lists the allowed commands. The past refuses a closed function at its lookup, except those that no query can call.

**Cost.** A hub of this release refuses such a person's SQL functions on a mirror of 0.6.0. A view that calls a rare `VOLATILE` built-in function fails in a statement in which such a person also calls a plant's function.

**Tests.** `test_calls_without_a_route.py`, `test_closed_operator.py`.
