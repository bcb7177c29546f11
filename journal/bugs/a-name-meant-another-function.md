# A name meant another function than in the snapshot

**Found by** a model-run test of plans and definitions. An older report gave 40 for 4 after two schemas swapped names or an overload was dropped, and -4 for 4 after `f(a, b)` was made anew as `f(b, a)`. The plant does the same.

**Cause.** The check asked only whether the called function's own row was newer, and left out its arguments' names.

**Fix.** The names are compared. A function also counts as replaced if its schema has taken the name of one in which the function's name meant other words. That costs one more look-up in a transaction that is older than a change to a catalog.

**Open.** A dropped overload. PostgreSQL's hooks give the function that a call resolved to, but not the types that the call had. So `scaled(n)`, which now falls to `scaled(bigint)`, looks the same as `scaled(n::bigint)`, which always meant it.
To fail both was considered and not built: to drop an unused overload would then fail every older caller of the one in use. The case `overload` of `test_a_report_calls_the_function_that_its_snapshot_names_or_fails` shows it. By reading, a rebuild of `pg_namespace` hides the swap.

**Tests.** The case `schema` of that test, and the swaps in `test_pg_newer_definitions.py`.
