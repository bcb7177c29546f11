# Names that a migration leaves to others

**Found by** model-run tests of the checks of newer columns, casts and functions.

**It showed** in `REPEATABLE READ` reports that are older than a migration. A renamed column bound to the outer query's, a dropped one left a `NATURAL JOIN`, and a domain that was made anew changed a cast.
A dropped cast, overload or table gave way to the next one. The plant's own older snapshots do the same.

**Cause.** The checks looked at what the plan reads. They could not see what a name would have meant in the snapshot.

**Fix.** `preload/newer_names.cc` runs after parse analysis. It takes the statement's words from PostgreSQL's scanner, and looks each up along the search path, at the snapshot and now.
If the two differ and the analyzed query has the OID of the newer meaning, the statement fails with 40001. A column that has lost its name counts if the statement has that word, or takes columns without names.
Casts and operators need not be spelled, so they go by the catalog's changed rows: a lost cast counts if the query has its source type. What worked on a type that is gone is ignored, so `DROP EXTENSION` fails no other statement.
No hook sees an inlined SQL function or PL/pgSQL's declarations, so their text is checked as the function is looked up. `preload/newer_searches.cc` fails text search after any change to a configuration or a dictionary.

**Cost.** Only a `REPEATABLE READ` transaction that is older than a commit to a catalog pays: one more scan of each statement's text, and up to eight look-ups for each word, remembered until a catalog changes.
Some sound statements fail once after a migration. The types of a call's arguments are unknown here, so to drop an unused overload fails older callers of another with as many arguments. A lost cast fails every function whose body is a string of SQL.
In 15 s of temporary tables, attached partitions, `ANALYZE` and `GRANT` on version 15, no query failed.

**Rejected.** To fail each query of a table that has lost a column's name would fail many sound ones. So would a rule that ignores the search path, where tenants' schemas have the same names.

**Open.** A rebuilt catalog has no trace of the older meaning, and `test_a_rebuilt_catalog_hides_no_change_of_names` shows that. To fail after each rebuild would fail every older transaction at a routine `VACUUM FULL`.
By reading, these are unchecked too:

- under `READ COMMITTED`, a `STABLE` function's query that is parsed after a migration, within a statement from before it;
- a name in a literal, as in `'t'::regclass`, in the arguments of `EXECUTE`, or in the declarations of a `DO` block or of a function with a `SET` clause;
- a statement that was prepared after the migration, and runs under an imported snapshot from before it;
- an operator or a text search configuration that comes onto the path or leaves it by the renaming of a schema.

**Tests.** `test_pg_newer_names.py`, `test_names_newer_than_the_snapshot.py`, `test_a_report_has_a_cast_that_is_dropped_since_or_fails`, and the case `overload` of `test_a_report_calls_the_function_that_its_snapshot_names_or_fails`.
