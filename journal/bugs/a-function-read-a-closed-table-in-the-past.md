# A function read a closed table in the past

**Found by** a model-run test of readers' rights.

**How it showed.** A `SECURITY DEFINER` function showed a table or column that had since been dropped, moved or renamed out of reach. An extension's function in C could do the same.

**Cause.** Such a function was closed only if its body had changed, or seemed to read several tables. A superuser needs no grant.

**Fix.** A function is open only if it is proven to have no more than its caller's rights. The extension checks that, so an aggregate cannot call a closed function with its owner's rights.

**Cost.** Every `SECURITY DEFINER` function needs `--allow`. So does a function in C that is not `IMMUTABLE`, unless its extension is trusted. An extension's word on both is believed.

**Test.** `test_the_past_shows_nothing_that_the_plant_has_since_hidden` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`: `dropped`, `moved`, `column`, `aggregate` and `in_c`.
