# A call's arguments on a hub saw two moments

**Found by** a model-run trial of [the fix that gave a statement one moment](one-statement-on-a-hub-saw-half-of-a-commit.md).

**It showed** when two functions among the arguments of a `CALL` or an `EXECUTE` counted two tables that every commit left equal. The counts differed.

**Cause.** PostgreSQL works out those arguments without starting a query, so nothing joined the functions' scans.

**Fix.** When such a command sets up a function, the hub holds its snapshot as if a query were open. It lets go when the command or its transaction ends, or when a query starts after PostgreSQL has put that snapshot aside.

**Cost.** Such arguments take a transaction on the mirror. Within a transaction block, that lasts until the procedure returns.

**Test.** `tests/e2e/hub/test_moment_of_arguments.py`.
