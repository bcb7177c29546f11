# A hub missed a plant's own casts and types

**Found by** a model-run test of clients and connectors.

**How it showed.** With no error, a hub used the built-in `=`, `round` or `max` where the plant had its own for a domain, an enum or a composite type, or in the schema of `"$user"`.
It ignored `CREATE CAST`, and a type such as orafce's `date` that the search path finds first. It also missed all overloads of a plant that hides `pg_proc`.

**Cause.** The survey brought only functions and operators of built-in types.

**Fix.** It now brings whatever else can take the place of something built in, with the columns whose types each takes. A query fails if one may apply to it.
If `pg_proc` or `pg_operator` is hidden, the overloads for built-in types are found through `pg_depend`.

**Cost.** The check is coarse: `tag::text = 'x'` fails too if `tag` is a domain over `text` with its own `=`, since the hub's parser drops that cast. The survey runs four more small queries.

**What failed.** A plant that hides `pg_depend` too shows its functions nowhere. One that hides `pg_proc` still hides those that take its own types.
These definitions count only once the hub has followed them.

**Test.** `tests/e2e/hub/test_own_definitions.py`, and `test_an_overload_counts_though_the_plant_hides_it`.
