# A changed function lost its stub

**Found by** a model-run trial of the hub.

**How it showed.** After `ALTER FUNCTION ... STABLE` on a plant, its own `round(real)` gave the built-in function's answer on the hub, and its other functions did not exist.

**Cause.** The hub turns a simple expression of PL/pgSQL into a query, so that its functions' scans share a moment. The planner then worked the variables' values in. In `IF create_stubs() OR changed`, it dropped the call.
A reader's own code was changed in the same way: `CASE WHEN total() > 0 THEN 100 / n END` could divide by zero.

**Fix.** Such a query is planned without the variables' values, as the simple expression would be. The call also has a statement of its own, and a name is assumed only while all its stubs exist.

**Test.** `tests/e2e/hub/test_choice_of_definition.py`.
