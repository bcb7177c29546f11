"""A report's names mean what they did at its snapshot, or it fails. A harmless change fails none."""

import subprocess

import psutil
import pytest
from plant_tools import PATIENCE
from psycopg.errors import SerializationFailure
from test_pg_newer_catalogs import after_waiting, keeping_old_rows, report_before, total

PATH = "SET search_path = early, s, late"
NAMES = """
DROP SCHEMA IF EXISTS s, late, other, early, past CASCADE;
CREATE SCHEMA s; CREATE SCHEMA late; CREATE SCHEMA other;
GRANT USAGE ON SCHEMA s, late, other TO reader; SET search_path = s;
CREATE TYPE state AS ENUM ('open', 'shut'); CREATE DOMAIN states AS state[];
CREATE TABLE meters (id int, n int, state state, "Site" int);
INSERT INTO meters VALUES (1, 1, 'open', 1), (2, 2, 'shut', 1), (3, 4, 'shut', 2);
CREATE TABLE faulty (since int, id int, "Site" int, note int); INSERT INTO faulty VALUES (3, 1, 1, 2);
CREATE TABLE lists AS SELECT '{open}'::states AS states, 8 AS n;
CREATE TABLE plain AS SELECT 8 AS n; CREATE TABLE late.plain AS SELECT 16 AS n;
CREATE TABLE other.plain AS SELECT 32 AS n;
CREATE TABLE n AS SELECT 1 AS id;
CREATE TABLE days (day int, n int) PARTITION BY LIST (day);
CREATE TABLE first PARTITION OF days FOR VALUES IN (1);
CREATE DOMAIN rounded AS numeric(9, 1); CREATE DOMAIN late.rounded AS numeric(9, 0);
CREATE COLLATION sorted FROM "C";
CREATE FUNCTION kwh(int) RETURNS int RETURN $1; CREATE FUNCTION kwh(bigint) RETURNS int RETURN $1 * 10;
CREATE FUNCTION kwh(int, int) RETURNS int RETURN $1 * $2;
CREATE FUNCTION kw(bigint) RETURNS int RETURN $1; CREATE FUNCTION late.kw(bigint) RETURNS int RETURN 0;
CREATE FUNCTION other.kw(bigint) RETURNS int RETURN 1;
CREATE FUNCTION inlined(n int) RETURNS int LANGUAGE sql AS 'SELECT kwh(n)';
CREATE FUNCTION calls(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN kwh(n); END';
CREATE FUNCTION declares() RETURNS numeric LANGUAGE plpgsql AS $$ <<top>> DECLARE n rounded := 1.5;
    m meters.n%TYPE; BEGIN FOR i IN 1..2 LOOP m := i; END LOOP; RETURN n; END $$;
CREATE FUNCTION listed() RETURNS SETOF faulty LANGUAGE plpgsql
    AS 'DECLARE one faulty; BEGIN one.since := 3; RETURN NEXT one; END';
CREATE PROCEDURE told(int, INOUT n int) LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE told(bigint, INOUT n int) LANGUAGE sql AS 'SELECT 2';
CREATE OPERATOR === (function = int4eq, leftarg = int, rightarg = int);
CREATE OPERATOR === (function = int8ne, leftarg = bigint, rightarg = bigint);
CREATE OPERATOR !== (function = int8ne, leftarg = bigint, rightarg = bigint);
CREATE FUNCTION never(state, state) RETURNS bool RETURN false;
CREATE FUNCTION said(state) RETURNS text RETURN 'on'; CREATE CAST (state AS text) WITH FUNCTION said;
CREATE TYPE unused AS ENUM (); CREATE FUNCTION kwh(unused) RETURNS int RETURN 0;
CREATE CAST (int AS unused) WITH INOUT;
CREATE FUNCTION never(unused, unused) RETURNS bool RETURN false;
CREATE OPERATOR = (function = never, leftarg = unused, rightarg = unused);
CREATE TEXT SEARCH DICTIONARY stems (template = snowball, language = english);
CREATE TEXT SEARCH CONFIGURATION words (copy = simple);
ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH stems"""
INNER = "meters WHERE id IN (SELECT id FROM faulty)"
NO_ID = "ALTER TABLE faulty DROP id"
NO_OVERLOAD = "DROP FUNCTION kwh(int)"
NO_CAST = "DROP CAST (state AS text)"
NO_OPERATOR = "DROP OPERATOR === (int, int)"
NEW_DOMAIN = "DROP DOMAIN rounded; CREATE DOMAIN rounded AS numeric(9, 0)"
MAPPING = "ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH simple"
SEARCH = "plain WHERE to_tsvector('words', 'the pumps') @@ 'the & pump'"
# The plant's commits, what the report then sums, and its answer before them.
HARMFUL = {
    "column dropped": ([NO_ID], INNER, 1),
    "column renamed": (
        ['ALTER TABLE faulty RENAME "Site" TO place'],
        'meters WHERE "Site" IN (SELECT "Site" FROM s.FAULTY)',
        3,
    ),
    "column of a function": (
        [NO_ID],
        "meters WHERE EXISTS (SELECT FROM listed() WHERE id IS NULL)",
        7,
    ),
    "natural join": ([NO_ID], "meters NATURAL JOIN faulty", 1),
    "columns by position": (["ALTER TABLE faulty DROP since"], "faulty f (n)", 3),
    "domain": ([NEW_DOMAIN], "plain WHERE 1.5::rounded = 1.5", 8),
    "array of a domain": ([NEW_DOMAIN], "plain WHERE ('{1.5}'::s.rounded[])[1] = 1.5", 8),
    "domain of a variable": ([NEW_DOMAIN], "plain WHERE declares() = 1.5", 8),
    "later domain": (["DROP DOMAIN rounded"], "plain WHERE 1.5::rounded = 1.5", 8),
    "collation": (
        ['DROP COLLATION sorted; CREATE COLLATION sorted FROM "POSIX"'],
        "plain WHERE 'B' < 'a' COLLATE sorted",
        8,
    ),
    "overload": ([NO_OVERLOAD], "plain WHERE kwh(n) = 8", 8),
    "overload inlined": ([NO_OVERLOAD], "plain WHERE inlined(n) = 8", 8),
    "overload called by another": ([NO_OVERLOAD], "plain WHERE calls(n) = 8", 8),
    "later function": (["DROP FUNCTION s.kw"], "plain WHERE kw(n) = 8", 8),
    "later table": (["DROP TABLE s.plain"], "plain", 8),
    "later table by a rename": (["ALTER TABLE s.plain RENAME TO aside"], "plain", 8),
    "schema off the path": (["ALTER SCHEMA s RENAME TO past"], "plain", 8),
    "schema onto the path": (["ALTER SCHEMA other RENAME TO early"], "plain", 8),
    "function onto the path": (["ALTER SCHEMA other RENAME TO early"], "s.plain WHERE kw(n) = 8", 8),
    "operator dropped": ([NO_OPERATOR], "plain WHERE n === 8", 8),
    "closer operator": (
        ["CREATE OPERATOR !== (function = int4eq, leftarg = int, rightarg = int)"],
        "plain WHERE n !== 1",
        8,
    ),
    "operator that is not spelled": (
        ["CREATE OPERATOR = (function = never, leftarg = state, rightarg = state)"],
        "meters WHERE state IN ('open')",
        1,
    ),
    "cast": ([NO_CAST], "meters WHERE state::text = 'on'", 7),
    "cast of elements": ([NO_CAST], "lists WHERE states::text[] = '{on}'", 8),
    "mapping": ([MAPPING], SEARCH, 8),
    "dictionary": (["ALTER TEXT SEARCH DICTIONARY stems (stopwords = english)"], SEARCH, 8),
}
HARMLESS = {
    "column not named": ([NO_ID], "meters WHERE n IN (SELECT note FROM faulty)", 2),
    "another's column": ([NO_ID], "meters m JOIN faulty ON m.id = since", 4),
    "column of a table that is not read": ([NO_ID], "meters NATURAL JOIN plain p (m) WHERE id = 1", 1),
    "column in a literal": ([NO_ID], "plain, faulty /* id */ WHERE 'id' <> $$natural$$", 8),
    "column named like a new table": (
        ["DROP TABLE n; CREATE TABLE n ()"],
        "plain WHERE inlined(n) = 8 AND declares() > 1",
        8,
    ),
    "other count of arguments": ([NO_OVERLOAD], "plain WHERE kwh(n, 1) = 8", 8),
    "overload anew": (
        ["DROP FUNCTION kwh(bigint); CREATE FUNCTION kwh(bigint) RETURNS int RETURN 0"],
        "plain WHERE kwh(n) = 8",
        8,
    ),
    "overload that is not chosen": (
        ["CREATE FUNCTION kwh(text) RETURNS int RETURN 0"],
        "plain WHERE inlined(n) = kwh(n)",
        8,
    ),
    "gone with their type": (["DROP TYPE unused CASCADE"], "plain WHERE inlined(n) = kwh(n)", 8),
    "off the path": (["DROP SCHEMA other CASCADE"], "plain WHERE kw(n) = 8", 8),
    "hidden": (["DROP TABLE late.plain; DROP DOMAIN late.rounded"], "plain WHERE 1.5::rounded = 1.5", 8),
    "qualified": (["DROP TABLE s.plain; DROP FUNCTION s.kw"], "late.plain WHERE late.kw(n) = 0", 16),
    "moved along the path": (["ALTER TABLE meters SET SCHEMA late"], "meters", 7),
    "temporary": (
        ["CREATE TEMP TABLE plain (n int); CREATE TEMP TABLE faulty (id int)", "DISCARD TEMP"],
        f"{INNER} AND n < (TABLE plain)",
        1,
    ),
    "partitions": (
        ["DROP TABLE first; CREATE TABLE first PARTITION OF days FOR VALUES IN (2)"],
        "plain first WHERE first.n = 8",
        8,
    ),
    "others' definitions": (
        [NO_ID, NO_OVERLOAD, NO_CAST, NO_OPERATOR, NEW_DOMAIN, MAPPING],
        "meters WHERE id::text = '1'",
        1,
    ),
    "extension": (["CREATE EXTENSION citext"], "plain WHERE inlined(n) = 8", 8),
    "new configuration": (["CREATE TEXT SEARCH CONFIGURATION more (copy = english)"], SEARCH, 8),
}


def totals(h, cases):
    found = {}
    for name, (commands, source, _) in cases.items():
        with report_before(h, commands, PATH, NAMES) as report:
            found[name] = total(report, source)
    return found


def answers(cases):
    return {name: case[2] for name, case in cases.items()}


def test_a_name_is_not_given_another_meaning(start_lab):
    with keeping_old_rows(start_lab) as h:
        with report_before(h, ["CREATE TABLE unrelated ()"], PATH, NAMES) as report:
            assert {name: total(report, case[1]) for name, case in HARMFUL.items()} == answers(HARMFUL)
        assert totals(h, HARMFUL) == dict.fromkeys(HARMFUL, "fails")


def test_a_harmless_change_of_names_fails_no_report(start_lab):
    with keeping_old_rows(start_lab) as h:
        assert totals(h, HARMLESS) == answers(HARMLESS)


def test_no_other_way_to_ask_gets_past_that(start_lab):
    migration = [NO_ID, "DROP TABLE s.plain", "DROP PROCEDURE told(int, int)"]
    ways = [
        "EXECUTE p",
        f"DECLARE c CURSOR FOR SELECT n FROM {INNER}",
        f"DO 'BEGIN PERFORM n FROM {INNER}; END'",
        "COPY plain TO STDOUT",
        "COPY (TABLE plain) TO STDOUT",
        "CALL told(1, NULL)",
    ]
    first = f"{PATH}; PREPARE p AS SELECT n FROM {INNER}; EXECUTE p"
    with keeping_old_rows(start_lab) as h, report_before(h, migration, first, NAMES) as report:
        report.execute("SAVEPOINT before")
        for way in ways:
            with pytest.raises(SerializationFailure):
                report.execute(way)
            report.execute("ROLLBACK TO before")
        # One that has passed is asked about again after the next migration.
        assert total(report, "meters WHERE kwh(n) = 4") == 4
        h.primary.sql("DROP FUNCTION s.kwh(int)")
        h.sync(PATIENCE)
        assert total(report, "meters WHERE kwh(n) = 4") == "fails"
        report.execute("ROLLBACK")
        assert total(report, "plain") == 16


def test_a_migration_of_names_fails_neither_a_dump_nor_read_committed(start_lab):
    with keeping_old_rows(start_lab) as h:
        migration = [NO_OVERLOAD, NO_CAST, NO_OPERATOR, NEW_DOMAIN, MAPPING, "DROP TABLE late.plain"]
        with report_before(h, migration, tables=NAMES) as report:
            snapshot = report.execute("SELECT pg_export_snapshot()").fetchone()[0]
            command = [
                h.primary.bin_dir / "pg_dump",
                h.mirrors[0].dsn,
                "-a",
                "-n",
                "s",
                f"--snapshot={snapshot}",
            ]
            dump = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
            assert "3\t4\tshut\t2\n" in dump
        migration = f"{NO_ID}; {NO_OVERLOAD}; {NO_CAST}; UPDATE meters SET n = 1"
        source = f"faulty, {INNER} AND kwh(n) = 10 AND state::text = 'shut'"
        assert after_waiting(h, migration, lambda reader: total(reader, source), NAMES) == 2


@pytest.mark.long
def test_a_session_does_not_grow_with_its_aliases(start_lab):
    with keeping_old_rows(start_lab) as h, report_before(h, ["CREATE TABLE unrelated ()"]) as report:
        backend = psutil.Process(report.info.backend_pid)
        sizes = []
        for first in range(0, 60_000, 500):
            aliases = range(first, first + 500)
            report.execute(";".join(f"SELECT a{i}.n FROM (SELECT 1 AS n) a{i}" for i in aliases))
            sizes.append(backend.memory_info().data)
    growth = sizes[-1] - sizes[10]
    assert growth < 4 << 20


@pytest.mark.long
def test_a_dropped_explicit_cast_fails_only_what_may_use_it(start_lab):
    tables = """
    CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO reader; SET search_path = s;
    CREATE TABLE plain AS SELECT 8 AS n; CREATE TYPE state AS ENUM ('open');
    CREATE FUNCTION state_of(int) RETURNS state RETURN 'open'::state;
    CREATE FUNCTION said(state) RETURNS json RETURN '1'::json;
    CREATE FUNCTION said(date) RETURNS text RETURN 'today';
    CREATE CAST (int AS state) WITH FUNCTION state_of; CREATE CAST (state AS json) WITH FUNCTION said(state);
    CREATE CAST (date AS text) WITH FUNCTION said(date)"""
    drops = ["DROP CAST (int AS state); DROP CAST (state AS json); DROP CAST (date AS text)"]
    expected = {
        "plain WHERE n + 1 = 9 AND n || 'x' = '8x'": 8,
        "plain WHERE current_date::text = 'today'": "fails",
        "plain WHERE to_jsonb('open'::state) = '1'": "fails",
    }
    found = {}
    with keeping_old_rows(start_lab) as h, report_before(h, drops, tables=tables) as report:
        report.execute("SAVEPOINT before")
        for source in expected:
            found[source] = total(report, source)
            report.execute("ROLLBACK TO before")
    assert found == expected
