"""Changes to functions, operators, casts, types and policies."""

TABLES = """
CREATE SCHEMA api; CREATE SCHEMA next; GRANT USAGE ON SCHEMA api, next TO reader;
CREATE FUNCTION api.kwh(int) RETURNS int RETURN $1; CREATE FUNCTION next.kwh(int) RETURNS int RETURN $1 * 10;
CREATE FUNCTION api.kw(int) RETURNS int RETURN $1; CREATE FUNCTION next.kw(int) RETURNS int RETURN $1;
CREATE TYPE state AS ENUM ('open', 'shut'); CREATE DOMAIN states AS state[];
CREATE TYPE pair AS (a int, b int, states states);
CREATE TABLE valves AS SELECT 'open'::state AS state, 8 AS n;
CREATE TABLE nested AS SELECT (1, 2, '{open}')::pair AS pair, 8 AS n;
CREATE TABLE plain AS SELECT 8 AS n;
CREATE TABLE guarded AS SELECT generate_series(1, 3) AS n; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY low ON guarded USING (n < 2); CREATE POLICY high ON guarded FOR SELECT TO reader USING (n > 2);
CREATE FUNCTION inlined(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION parsed(n int) RETURNS int RETURN n + 0;
CREATE FUNCTION less(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT a - b';
CREATE FUNCTION folded() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 8; END';
CREATE FUNCTION calls(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN inlined($1); END';
CREATE FUNCTION listed() RETURNS SETOF plain STABLE LANGUAGE sql AS 'TABLE plain';
CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = 0);
CREATE OPERATOR === (function = int4eq, leftarg = int, rightarg = int);
CREATE FUNCTION zero(state) RETURNS int RETURN 0; CREATE FUNCTION eight(state) RETURNS int RETURN 8;
CREATE CAST (state AS int) WITH FUNCTION eight"""
OPERATOR = "CREATE OPERATOR {} (function = {}, leftarg = int, rightarg = int)".format
NO_OPERATOR = "DROP OPERATOR === (int, int)"
CAST = "DROP CAST (state AS int); CREATE CAST (state AS int) WITH FUNCTION {}".format
TOTAL = "CREATE OR REPLACE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = {})".format
INLINED = "CREATE OR REPLACE FUNCTION inlined(int) RETURNS int LANGUAGE sql AS 'SELECT $1{}'".format
SWAP = "ALTER SCHEMA api RENAME TO past; ALTER SCHEMA next RENAME TO api"
RENAME = "ALTER TYPE state RENAME VALUE 'open' TO 'ajar'"


def through(function):
    return f"plain WHERE {function} = 8"


# The plant's commits, and what the report sums.
CHANGES = {
    "inlined": ([INLINED(" * 10")], through("inlined(n)")),
    "called by another": ([INLINED(" * 10")], through("calls(n)")),
    "made anew": (["DROP FUNCTION inlined", INLINED(" * 10")], through("inlined(n)")),
    "parsed": (["CREATE OR REPLACE FUNCTION parsed(n int) RETURNS int RETURN n + 1"], through("parsed(n)")),
    "folded": (["CREATE OR REPLACE FUNCTION folded() RETURNS int IMMUTABLE RETURN 9"], through("folded()")),
    "listed": (
        ["CREATE OR REPLACE FUNCTION listed() RETURNS SETOF plain STABLE LANGUAGE sql AS 'SELECT 1'"],
        "listed()",
    ),
    "schemas swapped": ([SWAP], through("api.kwh(n)")),
    "arguments swapped": (
        ["DROP FUNCTION less; CREATE FUNCTION less(b int, a int) RETURNS int LANGUAGE sql AS 'SELECT a - b'"],
        through("less(n, 0)"),
    ),
    "aggregate": ([TOTAL(1)], "(SELECT total(n) AS n FROM plain) s"),
    "window": (["DROP AGGREGATE total(int)", TOTAL(1)], "(SELECT total(n) OVER () AS n FROM plain) s"),
    "operator": ([NO_OPERATOR, OPERATOR("===", "int4ne")], "plain WHERE n === 8"),
    "operator folded": ([NO_OPERATOR, OPERATOR("===", "int4ne")], "plain WHERE 8 === 8"),
    "cast": ([CAST("zero")], "valves WHERE state::int = 8"),
    "new cast": (
        [
            "CREATE FUNCTION said(state) RETURNS text RETURN ''",
            "CREATE CAST (state AS text) WITH FUNCTION said",
        ],
        "valves WHERE state::text = 'open'",
    ),
    "label renamed": ([RENAME], "valves WHERE state::text = 'open'"),
    "label renamed within": ([RENAME], "nested WHERE (pair).states::text = '{open}'"),
    "fields swapped": (
        ["ALTER TYPE pair RENAME ATTRIBUTE a TO c; ALTER TYPE pair RENAME ATTRIBUTE b TO a"],
        "nested WHERE (pair).a = 1",
    ),
    "policy altered": (["ALTER POLICY low ON guarded USING (n < 3)"], "guarded"),
    "policy added": (["CREATE POLICY middle ON guarded USING (n = 2)"], "guarded"),
    "policy dropped": (["DROP POLICY high ON guarded"], "guarded"),
    "policy given away": (["ALTER POLICY high ON guarded TO pg_monitor"], "guarded"),
    "security on": (["ALTER TABLE plain ENABLE ROW LEVEL SECURITY"], "plain"),
    "security off": (["ALTER TABLE guarded DISABLE ROW LEVEL SECURITY"], "guarded"),
    "same words": ([INLINED("")], through("calls(n)")),
    "same words anew": (["DROP FUNCTION inlined", INLINED("")], through("inlined(n)")),
    "same expression": (
        ["CREATE OR REPLACE FUNCTION parsed(n int) RETURNS int RETURN n + 0"],
        through("parsed(n)"),
    ),
    "granted": (
        ["GRANT EXECUTE ON FUNCTION inlined TO reader; ALTER FUNCTION inlined COST 5"],
        through("inlined(n)"),
    ),
    "function renamed": (["ALTER FUNCTION inlined RENAME TO other"], through("other(n)")),
    "new function": (["CREATE FUNCTION new(n int) RETURNS int RETURN n"], through("new(n)")),
    "another function": ([INLINED(" * 10")], through("parsed(n)")),
    "same words in the new schema": ([SWAP], through("api.kw(n)")),
    "schema renamed": ([SWAP], through("past.kwh(n)")),
    "schema granted": (["GRANT USAGE ON SCHEMA api TO PUBLIC"], through("api.kwh(n)")),
    "same aggregate": (["DROP AGGREGATE total(int)", TOTAL(0)], "(SELECT total(n) AS n FROM plain) s"),
    "same operator": ([NO_OPERATOR, OPERATOR("===", "int4eq")], "plain WHERE n === 8"),
    "new operator": ([OPERATOR("!==", "int4ne")], "plain WHERE n !== 1"),
    "another operator": ([NO_OPERATOR, OPERATOR("===", "int4ne")], "plain WHERE n = 8"),
    "same cast": ([CAST("eight")], "valves WHERE state::int = 8"),
    "new extension": (["CREATE EXTENSION citext"], "plain WHERE (n = 8)::text = 'true'"),
    "label added": (["ALTER TYPE state ADD VALUE 'stuck' BEFORE 'open'"], "valves, plain p (m)"),
    "another table's label": ([RENAME], "plain"),
    "same policy anew": (
        ["DROP POLICY low ON guarded; CREATE POLICY lower ON guarded USING (n < 2)"],
        "guarded",
    ),
    "others' policies": (
        [
            "CREATE POLICY a ON guarded TO pg_monitor USING (true)",
            "CREATE POLICY b ON guarded FOR DELETE USING (true)",
        ],
        "guarded",
    ),
    "policy not in force": (["CREATE POLICY a ON plain USING (false)"], "plain"),
    "catalogs rebuilt": (
        ["CREATE TABLE other ()", "VACUUM FULL pg_proc, pg_enum, pg_type"],
        "valves WHERE state = 'open' AND calls(n) = 8",
    ),
}
# The catalog whose rebuild leaves no trace of each of these changes.
CATALOGS = {
    "inlined": "pg_proc",
    "made anew": "pg_proc",
    "aggregate": "pg_aggregate",
    "operator": "pg_operator",
    "cast": "pg_cast",
    "label renamed": "pg_enum",
    "policy dropped": "pg_policy",
    "security on": "pg_class",
}
