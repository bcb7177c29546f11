"""Changes that come while a query runs or waits, between a plan and its start, or under a cursor."""

import itertools
from collections.abc import Iterator

from interleavings import PAUSE, REPEATABLE, RESUME, SECOND_PAUSE, Case, Reader, behind, older

PRICED = """CREATE OR REPLACE FUNCTION priced(n int) RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN n * (SELECT rate FROM tariff) * {}; END'""".format
SCALED = (
    "CREATE OR REPLACE FUNCTION scaled(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * {}'".format
)
RATED = """CREATE OR REPLACE FUNCTION rated(int) RETURNS int STABLE LANGUAGE sql
    AS 'SELECT $1 * rate * {} FROM tariff'""".format
PATIENT = f"""BEGIN PERFORM {PAUSE};
    BEGIN n := wrapped(0) / 0; EXCEPTION WHEN division_by_zero THEN NULL; END;
    n := scaled(70); PERFORM scaled(v.n) FROM valves v;"""
LOOPED = f"""RETURNS int LANGUAGE plpgsql AS $$
    DECLARE c CURSOR FOR SELECT outers(n) FROM valves; one int; total int := 0;
    BEGIN OPEN c; LOOP
        FETCH c INTO one; EXIT WHEN NOT FOUND; total := total + one;
        PERFORM {PAUSE}; PERFORM outers(n) FROM valves WHERE {{}};
    END LOOP; RETURN total; END $$""".format
# It takes a new lock, so that the session takes up the changes to the catalogs.
NEW_LOCK = "pg_relation_size('days')"
TABLES = f"""
CREATE TYPE state AS ENUM ('open', 'shut'); CREATE TYPE pair AS (a int, b int);
CREATE TABLE valves AS SELECT id, 1 AS n, 'open'::state AS state FROM generate_series(1, 4) id;
CREATE TABLE tariff AS SELECT 1 AS rate;
CREATE TABLE days (day int, n int, state state DEFAULT 'open') PARTITION BY LIST (day);
CREATE TABLE first PARTITION OF days FOR VALUES IN (1);
CREATE TABLE second PARTITION OF days FOR VALUES IN (2);
INSERT INTO days VALUES (1, 3), (2, 4); ANALYZE days;
{PRICED(1)}; {SCALED(1)}; {RATED(1)};
CREATE FUNCTION wrapped(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN scaled(n); END';
CREATE FUNCTION outers(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN wrapped(n); END';
CREATE FUNCTION outerv(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN wrapped(n); END';
CREATE FUNCTION in_sql(n int) RETURNS int LANGUAGE sql AS 'SELECT 1; SELECT wrapped(n)';
CREATE FUNCTION rising(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';
CREATE AGGREGATE rise(int) (sfunc = rising, stype = int, initcond = 0, finalfunc = wrapped);
CREATE FUNCTION steady() RETURNS bigint STABLE LANGUAGE plpgsql
    AS 'BEGIN PERFORM {PAUSE}; RETURN (SELECT sum(scaled(n)) FROM valves); END';
CREATE FUNCTION patient() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; {PATIENT} RETURN n; END';
CREATE PROCEDURE patiently(INOUT n int) LANGUAGE plpgsql AS '{PATIENT} END';
CREATE FUNCTION looped() {LOOPED("true")}; CREATE FUNCTION looped_with_locks() {LOOPED(f"{NEW_LOCK} = 0")};
CREATE FUNCTION scaled(bigint) RETURNS int LANGUAGE sql AS 'SELECT $1::int * 10';
CREATE FUNCTION latest() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(day) FROM days';
CREATE FUNCTION report() RETURNS bigint LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT sum(scaled(n)) FROM days); END';
CREATE FUNCTION all_valves() RETURNS SETOF valves STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN QUERY TABLE valves; END';
CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql
    AS 'DECLARE c refcursor := ''c''; BEGIN OPEN c FOR SELECT state FROM all_valves(); RETURN c; END';
CREATE FUNCTION paired() RETURNS pair LANGUAGE plpgsql AS 'BEGIN RETURN (1, 2); END';
CREATE SCHEMA site; CREATE VIEW factors AS SELECT 1 AS factor;
CREATE FUNCTION factored(n int) RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN n * (SELECT factor FROM factors); END'"""
UPDATE = "UPDATE valves SET n = 2"
RELOAD = "LOCK first, second; DELETE FROM days; INSERT INTO days VALUES (1, 30), (2, 40)"
RENAME = "ALTER TYPE state RENAME VALUE 'open' TO 'ajar'"
SWAP = f"{RENAME}; ALTER TYPE state RENAME VALUE 'shut' TO 'open'"
PAUSING = f"FROM valves WHERE CASE WHEN id = 2 THEN {PAUSE}::text = '' ELSE true END"

# Each is put before all of the queries, or all of the cursors.
CHANGES = {
    "function": f"{PRICED(10)}; {UPDATE}",
    "function in SQL": RATED(10),
    "helper": f"{SCALED(10)}; {UPDATE}",
    "transition function": """CREATE OR REPLACE FUNCTION rising(int, int) RETURNS int LANGUAGE sql
        AS 'SELECT $1 + $2 * 10'""",
    "label": RENAME,
    "labels swapped": SWAP,
    "earlier view": f"CREATE VIEW site.factors AS SELECT 10 AS factor; {SCALED(1)}",
    "harmless": f"{PRICED(1)}; {RATED(1)}; ALTER TYPE state ADD VALUE 'stuck'; {UPDATE}; ANALYZE valves",
}
CALLS = [
    "priced(n)",
    "rated(n)",
    "wrapped(n)",
    "outers(n)",
    "outerv(n)",
    "in_sql(n)",
    "(state::text = 'open')::int",
]
QUERIES = [
    *(f"SELECT sum({call} * priced(1)) {PAUSING}" for call in CALLS),
    f"SET jit_above_cost = 0; SELECT sum(rated(n) * priced(1)) {PAUSING}",
    f"SELECT max(x) FROM (SELECT rise(priced(n)) OVER (ROWS UNBOUNDED PRECEDING) x {PAUSING}) s",
    f"COPY (SELECT state, priced(n) {PAUSING}) TO STDOUT",
    "SELECT steady()",
    "SELECT patient()",
    "CALL patiently(0)",
    f"DO 'DECLARE n int; {PATIENT} PERFORM set_config(''a.n'', n::text, false); END'; SHOW a.n",
    "SELECT looped()",
    "SELECT looped_with_locks()",
]
HELD = "DECLARE c CURSOR WITH HOLD FOR SELECT {} FROM valves".format
OPEN = "{}; DECLARE c CURSOR FOR SELECT {}; FETCH c".format
CURSORS = [
    OPEN("BEGIN", "concat(state, priced(n)) FROM valves"),
    OPEN(REPEATABLE, "concat(state, priced(n)) FROM valves"),
    OPEN("BEGIN", "outers(n) FROM valves"),
    OPEN("SET search_path = site, s; BEGIN", "factored(n) FROM valves"),
    OPEN("BEGIN", "state FROM all_valves()"),
    OPEN("BEGIN", "state::text FROM all_valves()"),
    "BEGIN; SELECT opened(); FETCH c",
    HELD("state"),
    f"{HELD('state')}; FETCH c",
    HELD("ARRAY[valves]"),
    f"{HELD('ROW(state)')}; FETCH c",
]
LATER = f"SELECT state, priced(n), outers(n), scaled(n), {NEW_LOCK} FROM valves"


def _during(*queries: str) -> dict[str, Reader]:
    return {query: Reader(during=query) for query in queries}


def definitions() -> Iterator[Case]:
    readers = _during(*QUERIES) | {c: Reader([c], after=["FETCH c", LATER, "FETCH c"]) for c in CURSORS}
    for name, change in CHANGES.items():
        yield Case(name, TABLES, [change], readers)
    fields = "ALTER TYPE pair RENAME ATTRIBUTE a TO c; ALTER TYPE pair RENAME ATTRIBUTE b TO a"
    yield Case("fields of a result", TABLES, [fields], {"older": older("SELECT a FROM paired()")})
    yield Case("a function's labels", TABLES, [RENAME], {"older": older("SELECT state FROM all_valves()")})
    twice = f"""SELECT string_agg(state::text, ',') FROM valves WHERE CASE id
        WHEN 2 THEN {PAUSE}::text = '' AND {{0}}
        WHEN 3 THEN {SECOND_PAUSE}::text = '' AND {{0}} ELSE true END"""
    changes = [RENAME, RESUME, "ALTER TYPE state RENAME VALUE 'ajar' TO 'open'"]
    readers = _during(twice.format("priced(1) = 1"), twice.format(f"{NEW_LOCK} = 0"))
    yield Case("label renamed and back", TABLES, changes, readers)

    readers = _during(
        "SELECT sum(scaled(n)) FROM days",
        "SELECT count(*) FROM days WHERE state = 'open'",
        "SELECT sum(n) FROM days WHERE day = latest()",
        "SELECT report()",
    )
    for name, migration in {
        "function replaced": f"{RELOAD}; {SCALED(10)}",
        "function replaced under the parent's lock": f"LOCK days; {RELOAD}; {SCALED(10)}",
        "function made anew": f"{RELOAD}; DROP FUNCTION scaled(int); {SCALED(10)}",
        "function dropped": f"{RELOAD}; DROP FUNCTION scaled(int)",
        "labels swapped": f"LOCK first; {SWAP}; UPDATE days SET state = 'open'",
        "partition dropped": "DROP TABLE first",
    }.items():
        yield behind(f"waiting: {name}", TABLES, migration, readers)


def call_chains() -> Iterator[Case]:
    """A running query reaches a replaced helper through one to three functions."""
    bodies = {"sql": "SELECT {}(n)", "plpgsql": "BEGIN RETURN {}(n); END"}
    kinds = [f"{language}_{volatility}" for language in bodies for volatility in ("stable", "volatile")]
    for innermost in kinds:
        tables, queries = TABLES, []
        for depth in (0, 1, 2):
            for outer in itertools.product(kinds, repeat=depth):
                name, callee = ("_".join(chain) for chain in ([innermost, *outer], [innermost, *outer][:-1]))
                language, volatility = name.split("_")[-2:]
                body = bodies[language].format(callee or "scaled")
                tables += f"; CREATE FUNCTION {name}(n int) RETURNS int {volatility} LANGUAGE {language}"
                tables += f" AS '{body}'"
                queries.append(f"SELECT sum({name}(n) * priced(1)) {PAUSING}")
                if depth < 2:
                    queries.append(f"SELECT sum({name}(n) * priced(1) + {NEW_LOCK} * id) {PAUSING}")
        yield Case(f"through {innermost}", tables, [SCALED(10)], _during(*queries))
