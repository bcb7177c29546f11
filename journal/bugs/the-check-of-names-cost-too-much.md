# The check of names failed and slowed reports for nothing

A model-run test of the check of names (51c696c) found four regressions, by comparing it with the build before. Each
showed in a `REPEATABLE READ` transaction that was older than a change of the plant's catalogs. None gave a wrong answer.

| How it showed | Cause | Fix |
|---|---|---|
| After `CREATE EXTENSION citext`, a statement of over 16 kB failed with 40001 | Each number in the query's tree passed for an OID, places in the text too | Places, lengths, parameter numbers and type modifiers are left out |
| A session grew by 23 MB for 100,000 distinct aliases | Each word before a dot left a miss in PostgreSQL's cache of schemas | The schema is read from the catalog |
| After `DROP CAST (int AS an_enum)`, `SELECT n + 1` failed | Only the source type was asked for | An explicit cast from a built-in type also needs its target |
| Statements were up to hundreds of times slower after operators or overloads came or went | Each statement listed all operators of each changed one's name, and scanned its tree again for each | The tree's OIDs are listed once. Only operators among them are examined, and one that passes is remembered |

The proposed cure for casts, to ask for the target of all but implicit ones, would have let wrong answers through.
`to_jsonb` uses a cast to `json` from a type that is not built in, and PL/pgSQL uses assignment casts, with no target
in the tree. Dropping those still fails each statement with a value of the source type.

Cost: while operators differ from the snapshot's, each statement still has its tree printed, and scans the operators
that are not built in up to the first that changed. The notice that a name is truncated still comes twice.

Tests, all `long`: `tests/e2e/snapshots/test_long_statements_beside_a_migration.py` for the first and the last, and
`test_a_session_does_not_grow_with_its_aliases` and `test_a_dropped_explicit_cast_fails_only_what_may_use_it` in
`tests/e2e/postgres/test_pg_newer_names.py`. No test times many calls beside a new overload.
