# A shared function counted days in UTC

**Found by** a model-run test of clients and connectors.

**It showed** on a hub whose plants differed in their zone. A PL/pgSQL function worked out midnight as a number, and then summed a plant's rows: 2580 for 2700.

**Cause.** The hub checked only a query that itself named a plant's table.

**Fix.** It also checks every query that calls a function which is not built in, or that runs within one or within a `DO`. While a setting is not chosen, SQL functions are not inlined, except those that the check follows anyway.
Checking all queries would have refused `SELECT now()` and `pgdiode.historians`.

**Cost.** While nobody has chosen, a function that uses dates fails even if it reads no plant.

**Test.** `tests/e2e/hub/test_zone_that_no_plant_has.py`.
