"""A report has the functions, types and policies of its snapshot, or fails. A harmless change fails none."""

from test_pg_newer_catalogs import keeping_old_rows, rebuilt, totals

DEFINITIONS = """
DROP SCHEMA IF EXISTS s, api, next, past CASCADE; CREATE SCHEMA s; SET search_path = s;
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


# The plant's commits, what the report then sums, and its answer before them.
HARMFUL = {
    "inlined": ([INLINED(" * 10")], through("inlined(n)"), 8),
    "called by another": ([INLINED(" * 10")], through("calls(n)"), 8),
    "made anew": (["DROP FUNCTION inlined", INLINED(" * 10")], through("inlined(n)"), 8),
    "parsed": (
        ["CREATE OR REPLACE FUNCTION parsed(n int) RETURNS int RETURN n + 1"],
        through("parsed(n)"),
        8,
    ),
    "folded": (
        ["CREATE OR REPLACE FUNCTION folded() RETURNS int IMMUTABLE RETURN 9"],
        through("folded()"),
        8,
    ),
    "listed": (
        ["CREATE OR REPLACE FUNCTION listed() RETURNS SETOF plain STABLE LANGUAGE sql AS 'SELECT 1'"],
        "listed()",
        8,
    ),
    "schemas swapped": ([SWAP], through("api.kwh(n)"), 8),
    "arguments swapped": (
        ["DROP FUNCTION less; CREATE FUNCTION less(b int, a int) RETURNS int LANGUAGE sql AS 'SELECT a - b'"],
        through("less(n, 0)"),
        8,
    ),
    "aggregate": ([TOTAL(1)], "(SELECT total(n) AS n FROM plain) s", 8),
    "window": (["DROP AGGREGATE total(int)", TOTAL(1)], "(SELECT total(n) OVER () AS n FROM plain) s", 8),
    "operator": ([NO_OPERATOR, OPERATOR("===", "int4ne")], "plain WHERE n === 8", 8),
    "operator folded": ([NO_OPERATOR, OPERATOR("===", "int4ne")], "plain WHERE 8 === 8", 8),
    "cast": ([CAST("zero")], "valves WHERE state::int = 8", 8),
    "new cast": (
        [
            "CREATE FUNCTION said(state) RETURNS text RETURN ''",
            "CREATE CAST (state AS text) WITH FUNCTION said",
        ],
        "valves WHERE state::text = 'open'",
        8,
    ),
    "label renamed": ([RENAME], "valves WHERE state::text = 'open'", 8),
    "label renamed within": ([RENAME], "nested WHERE (pair).states::text = '{open}'", 8),
    "fields swapped": (
        ["ALTER TYPE pair RENAME ATTRIBUTE a TO c; ALTER TYPE pair RENAME ATTRIBUTE b TO a"],
        "nested WHERE (pair).a = 1",
        8,
    ),
    "policy altered": (["ALTER POLICY low ON guarded USING (n < 3)"], "guarded", 4),
    "policy added": (["CREATE POLICY middle ON guarded USING (n = 2)"], "guarded", 4),
    "policy dropped": (["DROP POLICY high ON guarded"], "guarded", 4),
    "policy given away": (["ALTER POLICY high ON guarded TO pg_monitor"], "guarded", 4),
    "security on": (["ALTER TABLE plain ENABLE ROW LEVEL SECURITY"], "plain", 8),
    "security off": (["ALTER TABLE guarded DISABLE ROW LEVEL SECURITY"], "guarded", 4),
}
HARMLESS = {
    "same words": ([INLINED("")], through("calls(n)"), 8),
    "same words anew": (["DROP FUNCTION inlined", INLINED("")], through("inlined(n)"), 8),
    "same expression": (
        ["CREATE OR REPLACE FUNCTION parsed(n int) RETURNS int RETURN n + 0"],
        through("parsed(n)"),
        8,
    ),
    "granted": (
        ["GRANT EXECUTE ON FUNCTION inlined TO reader; ALTER FUNCTION inlined COST 5"],
        through("inlined(n)"),
        8,
    ),
    "function renamed": (["ALTER FUNCTION inlined RENAME TO other"], through("other(n)"), 8),
    "new function": (["CREATE FUNCTION new(n int) RETURNS int RETURN n"], through("new(n)"), 8),
    "another function": ([INLINED(" * 10")], through("parsed(n)"), 8),
    "same words in the new schema": ([SWAP], through("api.kw(n)"), 8),
    "schema renamed": ([SWAP], through("past.kwh(n)"), 8),
    "schema granted": (["GRANT USAGE ON SCHEMA api TO PUBLIC"], through("api.kwh(n)"), 8),
    "same aggregate": (["DROP AGGREGATE total(int)", TOTAL(0)], "(SELECT total(n) AS n FROM plain) s", 8),
    "same operator": ([NO_OPERATOR, OPERATOR("===", "int4eq")], "plain WHERE n === 8", 8),
    "new operator": ([OPERATOR("!==", "int4ne")], "plain WHERE n !== 1", 8),
    "another operator": ([NO_OPERATOR, OPERATOR("===", "int4ne")], "plain WHERE n = 8", 8),
    "same cast": ([CAST("eight")], "valves WHERE state::int = 8", 8),
    "new extension": (["CREATE EXTENSION citext"], "plain WHERE (n = 8)::text = 'true'", 8),
    "label added": (["ALTER TYPE state ADD VALUE 'stuck' BEFORE 'open'"], "valves, plain p (m)", 8),
    "another table's label": ([RENAME], "plain", 8),
    "same policy anew": (
        ["DROP POLICY low ON guarded; CREATE POLICY lower ON guarded USING (n < 2)"],
        "guarded",
        4,
    ),
    "others' policies": (
        [
            "CREATE POLICY a ON guarded TO pg_monitor USING (true)",
            "CREATE POLICY b ON guarded FOR DELETE USING (true)",
        ],
        "guarded",
        4,
    ),
    "policy not in force": (["CREATE POLICY a ON plain USING (false)"], "plain", 8),
    "catalogs rebuilt": (
        ["CREATE TABLE other ()", "VACUUM FULL pg_proc, pg_enum, pg_type"],
        "valves WHERE state = 'open' AND calls(n) = 8",
        8,
    ),
}


def test_a_report_is_not_given_other_definitions(start_lab):
    with keeping_old_rows(start_lab) as h:
        assert totals(h, HARMFUL, DEFINITIONS) == dict.fromkeys(HARMFUL, "fails")


def test_a_harmless_change_of_definitions_fails_no_report(start_lab):
    with keeping_old_rows(start_lab) as h:
        assert totals(h, HARMLESS, DEFINITIONS) == {name: case[2] for name, case in HARMLESS.items()}


def test_a_rebuilt_catalog_hides_no_change_of_definitions(start_lab):
    catalogs = {
        "inlined": "pg_proc",
        "made anew": "pg_proc",
        "aggregate": "pg_aggregate",
        "operator": "pg_operator",
        "cast": "pg_cast",
        "label renamed": "pg_enum",
        "policy dropped": "pg_policy",
        "security on": "pg_class",
    }
    assert rebuilt(start_lab, HARMFUL, catalogs, DEFINITIONS) == dict.fromkeys(catalogs, "fails")
