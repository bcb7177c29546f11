# A running query took up a newer function or label

**Found by** a model-run test of plans and definitions. A query or a cursor gave rows 1, 1, 10, 10 once the plant had replaced a PL/pgSQL function, and a cursor showed a renamed label on its old rows. The plant gives 1, 1, 1, 1.

**Cause.** Definitions were checked only as a query started or looked a function up. A mirror's session hears of changes to catalogs after each query and at each command, so that it misses no partition. PL/pgSQL, and from version 18 SQL too, compiles a function again at its next call.

**Fix.** `preload/function_calls.cc` has PostgreSQL report each call of such a function through `fmgr_hook`. The call fails with 40001 if the version that the session has heard of has other words than the snapshot's.
`preload/running_queries.cc` notes the tables of each query. If the session has heard of any change by the end of a run, the types of the columns that it reads are checked again. A client may have had rows by then, but the statement fails.

**Cost.** Each call of such a function goes through the wrapper that `SECURITY DEFINER` uses, and each query makes a small note for each table. Neither was timed.

**Rejected.** To check again, at the end of a query, all functions that it had looked up would fail a long call that rightly kept its old words.

**Open.** By reading, a label that comes from no column of the query's tables is the newest. [A later fix](a-cursor-took-up-newer-labels-and-helpers.md) covers cursors.

**Tests.** `test_a_running_query_has_one_version_of_a_definition_or_fails` and `test_a_cursor_keeps_its_definitions_or_fails`. `test_a_running_query_outlasts_changes_that_leave_its_answer` guards against false alarms.

**What the fix broke.** A model-run test of it got 2 for 4 from a stable function that passes its argument to a volatile one, where the query had failed before. A variable passed for a constant.
A call is now free to take the newest words only if each call around it is (`nested in stable`).

**Still open.** That rule was tried on two volatile functions, and did not cure them (`nested in volatile`), probably since the inner statement takes a new snapshot.
A model-run test of 60 chains of calls found 24 that mix two versions, where the plant itself mixes 8.
[A later fix](two-ways-past-the-check-of-sql-functions.md) covers window aggregates and JIT on PostgreSQL 18.
