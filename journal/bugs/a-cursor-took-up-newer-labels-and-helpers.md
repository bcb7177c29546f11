# A cursor took up newer labels and helpers

**Found by** a model-run test of readers. A `WITH HOLD` cursor, or one over a function's rows, gave open, open, ajar, ajar once the plant had renamed a label. Another gave old rows with a replaced helper, once a later statement of its session had called the same PL/pgSQL function.

**Cause.** Labels were checked only for the columns of a running query's tables, and `FETCH` prints its rows after that check. An inlined helper was checked only as it was planned, and the later statement had planned it under a newer snapshot.

**Fix.** `preload/cursor_labels.cc` remembers the labels of a cursor's columns as its snapshot has them, and others as they are first printed. `FETCH` prints those. A cursor that itself casts a renamed label to text fails with 40001.
`DropNewerPlans` in `preload/function_calls.cc` has stored plans made again if a query resumes whose snapshot does not see a function that the session has looked up.

**Cost.** A cursor reads its enums' labels once. After a function is written, a session with an older cursor may plan again at each `FETCH`. Neither was timed.

**Rejected.** To fail the `FETCH` would leave a held cursor after the rows that were lost, so a retry would skip them.

**Open, by reading, with no test.** A label from a function's rows is the newest in a query that no `FETCH` reads, and in a cast that JIT has compiled. So is one in a record or such a cast that was first printed after the rename. A cursor that a function loops over can still take up a helper.

**Tests.** Those of cursors in `test_definitions_that_a_dump_or_cursor_takes_up.py`. The cases `harmless` and `test_a_cursor_outlasts_later_statements_that_call_newer_functions` guard against false alarms.
