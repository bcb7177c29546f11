# A hub used its own catalogs for the plant's

**Found by** a model-run test of clients and connectors.

**It showed** in three ways. On a plant without English stop words, a search found 2 notes for 1. The plant's own `round(real)` gave 3, and the hub 2. An audit table's `relid = 'setpoints'::regclass` counted 0 for 1.

**Cause.** The hub parses each query by its own catalogs, and knew only the plants' tables.

**Fix.** The survey brings a digest of each built-in search configuration, and the signatures of functions and operators that share a built-in name.
A search runs only if all plants have the hub's digest. A call runs only if PostgreSQL's own `func_select_candidate()` would still choose the built-in function.
A query fails if it uses both a plant's OIDs and the hub's catalogs.

Making a failing function on the hub for each of the plants' was rejected, since an SQL file that defines the same function would then fail. Making `oid` opaque would have refused plain joins on it.

**Cost.** Those queries fail. The survey reads about 550 more rows of each mirror's catalogs every 2 s.
The hub cannot see the functions of a plant that hides `pg_proc` or `pg_operator`.

**Test.** `tests/e2e/hub/test_definitions_that_a_hub_lacks.py`.
