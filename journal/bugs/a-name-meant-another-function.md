# A name meant another function than in the snapshot

**Found by** a model-run test of plans and definitions. An older report gave 40 for 4 after two schemas swapped names or an overload was dropped, and -4 for 4 after `f(a, b)` was made anew as `f(b, a)`. The plant does the same.

**Cause.** The check asked only whether the called function's own row was newer, and left out its arguments' names.

**Fix.** The names are compared. A function also counts as replaced if its schema has taken the name of one in which the function's name meant other words. That costs one more look-up in a transaction that is older than a change to a catalog.

**A dropped overload** is fixed in [names-that-a-migration-leaves-to-others.md](names-that-a-migration-leaves-to-others.md).

**Open.** By reading, a rebuild of `pg_namespace` hides the swap.

**Tests.** The case `schema` of that test, and the swaps in `test_pg_newer_definitions.py`.
