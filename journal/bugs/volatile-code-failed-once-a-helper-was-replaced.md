# Volatile code failed once a helper was replaced

**Found by** a model-run test of plans and definitions. Under `READ COMMITTED`, a volatile PL/pgSQL function failed with 40001 once the plant had replaced a function that it calls, and so did each retry in its exception block. The check of functions had brought this in, and no release has it.

**Cause.** PL/pgSQL plans a statement under its caller's snapshot, and runs it under a new one. The check went by the first.

**Fix.** `preload/function_calls.cc` notes the active snapshot as a volatile function, `DO` or `CALL` begins, and holds no function to it. A helper is still held to the snapshot of the statement that calls it.
The caller's snapshot still counts if an argument is not a constant or a parameter, since `SELECT wrapper(n) FROM valves` would otherwise pass old rows to a new helper.

The same test found that an older transaction compared an enum's labels again for each column and statement: 553 µs a statement for ten columns of 500 labels. A type that has passed is now remembered until the snapshot changes or the session hears of a change.

**Open.** These still fail with 40001 for nothing, and a retry by the client succeeds:

- by reading, a call such as `report(now())`, and a procedure after its first `COMMIT`, whose next snapshot no hook reports;
- a `STABLE` function that the planner runs for an estimate, after it waited for a partition to be dropped. No hook tells that run from the folding of an `IMMUTABLE` function, whose result the plan keeps, so the check was left on. The case `estimate` of `test_a_query_under_read_committed_answers_once_a_migration_has_ended` shows it.

**Tests.** `test_each_statement_of_volatile_code_has_the_newest_helper`, and the case `volatile` of the test above. The comparison of labels has no test of its speed.
