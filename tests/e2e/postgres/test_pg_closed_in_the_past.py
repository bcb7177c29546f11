"""A server of the past opens only what is proven to need no old row, and hides nothing that it closes."""

import psycopg
import pytest
from restore_tools import KEEPS_PAST, answer, restore, wait_for_answer, wait_until_kept
from steps import insist
from verdict import promise

# Ann reads only what is granted to her. The lab's reader may read every table.
_ANN = """
CREATE USER ann PASSWORD 'ann';
GRANT CONNECT ON DATABASE postgres TO ann;
GRANT pgdiode_readers TO ann;
ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM pgdiode_readers;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader;
CREATE EXTENSION pg_visibility"""
_TABLE = """CREATE TABLE t_@ (id int, at int, level int, note text);
    INSERT INTO t_@ VALUES (1, 1, 1, 'open'), (2, 2, 3, 'SECRET')"""
_WITHDRAW = "INSERT INTO t_@ VALUES (2, 3, 9, NULL)"
_RAISE = "UPDATE t_@ SET level = 9 WHERE id = 2"
_DEFINER = """CREATE FUNCTION f_@() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER
    AS 'SELECT note FROM public.t_@'"""
_LIMIT = "OR REPLACE FUNCTION f_@(l int, most int DEFAULT %d) RETURNS bool LANGUAGE sql AS 'SELECT l <= most'"


def _view(query, change, before=""):
    return f"{before}; CREATE VIEW v_@ AS {query}; GRANT SELECT ON v_@ TO ann", change, "v_@"


def _policy(condition, change, before=""):
    made = f"ALTER TABLE t_@ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t_@ USING ({condition})"
    return f"{before}; {made}; GRANT SELECT ON t_@ TO ann", change, "t_@"


# What is made, the change after which the plant hides SECRET from Ann, and what she reads.
_LEAKS = {
    "dropped": (_DEFINER, "DROP TABLE t_@", "f_@()"),
    "moved": (_DEFINER, "CREATE SCHEMA closed; ALTER TABLE t_@ SET SCHEMA closed", "f_@()"),
    "column": (_DEFINER, "ALTER TABLE t_@ RENAME note TO old; ALTER TABLE t_@ ADD note text", "f_@()"),
    "aggregate": (
        """CREATE FUNCTION f_@(text, int) RETURNS text LANGUAGE sql SECURITY DEFINER
            AS 'SELECT note FROM public.t_@ WHERE level = 3';
        CREATE AGGREGATE a_@(int) (sfunc = f_@, stype = text)""",
        _RAISE,
        "(SELECT a_@(1))",
    ),
    "estimate": (  # The join is known to be empty, so only the planner calls the operator.
        """CREATE FUNCTION f_@(text, text) RETURNS bool LANGUAGE sql SECURITY DEFINER
            AS $$ SELECT set_config('app.seen', note, false) = '' FROM public.t_@ WHERE level = 3 $$;
        CREATE OPERATOR === (function = f_@, leftarg = text, rightarg = text, restrict = eqsel);
        ALTER FUNCTION f_@ STABLE; CREATE TABLE o_@ AS SELECT 'a'::text kind FROM generate_series(1, 9);
        ANALYZE o_@; GRANT SELECT ON o_@ TO ann""",
        _RAISE,
        """(SELECT current_setting('app.seen', true) WHERE NOT EXISTS (
            SELECT FROM o_@, (SELECT FROM o_@ WHERE false OFFSET 0) e WHERE kind === 'a'))""",
    ),
    "grouped": _view("SELECT max(note) FROM t_@ GROUP BY id HAVING max(level) < 9", _WITHDRAW),
    "distinct": _view("SELECT DISTINCT ON (id) note FROM t_@ ORDER BY id, at DESC", _WITHDRAW),
    "latest": _view("SELECT note FROM t_@ ORDER BY at DESC LIMIT 1", _WITHDRAW),
    "offset": _view("SELECT note FROM t_@ OFFSET 1", "DELETE FROM t_@ WHERE id = 1"),
    "crossed": _view("SELECT note FROM t_@, switch", "DELETE FROM switch", "CREATE TABLE switch AS SELECT"),
    "filtered": _view("SELECT note FROM t_@ WHERE level < 9", _RAISE),
    "masked": _view("SELECT CASE WHEN level < 9 THEN note END FROM t_@", _RAISE),
    "nested": _view("TABLE w_@", _RAISE, "CREATE VIEW w_@ AS SELECT note FROM t_@ WHERE level < 9"),
    "own_row": _policy("level < 9", _RAISE),
    "own_row_again": _policy(
        "level < 9", "DELETE FROM t_@ WHERE id = 2; INSERT INTO t_@ VALUES (2, 2, 9, 'SECRET')"
    ),
    "own_row_swapped": _policy(
        "level < 9",
        f"""CREATE SCHEMA archive; ALTER TABLE t_@ SET SCHEMA archive; CREATE TABLE t_@ AS TABLE archive.t_@;
        {_RAISE}; {_policy("level < 9", "")[0]}""",
    ),
    "own_row_shifted": _policy(
        "shown",
        """ALTER TABLE t_@ DROP spare, ADD extra bool; CREATE TABLE old_@ AS TABLE t_@; TRUNCATE t_@;
        INSERT INTO t_@ SELECT id, at, level, note, false, true FROM old_@""",
        "ALTER TABLE t_@ ADD spare bool DEFAULT false, ADD shown bool DEFAULT true",
    ),
    "whole_row": _policy("to_jsonb(t_@) ->> 'hidden' IS NULL", "ALTER TABLE t_@ RENAME at TO hidden"),
    "field": _policy(
        "to_jsonb(mark) ->> 'hidden' IS NULL",
        "ALTER TYPE m_@ RENAME ATTRIBUTE spare TO hidden",
        "CREATE TYPE m_@ AS (spare int); ALTER TABLE t_@ ADD mark m_@ DEFAULT '(1)'",
    ),
    "other_row": _policy(
        "id NOT IN (SELECT n FROM hidden)",
        "INSERT INTO hidden VALUES (2)",
        "CREATE TABLE hidden (n int); GRANT SELECT ON hidden TO ann",
    ),
    "as_text": _policy(
        "concat(crew) = 'crew'",
        "ALTER ROLE crew RENAME TO first_crew",
        "CREATE ROLE crew; ALTER TABLE t_@ ADD crew regrole; UPDATE t_@ SET crew = 'crew'",
    ),
    "default": _policy("f_@(level)", "CREATE " + _LIMIT % 1, "CREATE " + _LIMIT % 3),
    "setting": _policy(
        "current_setting('app.shown') = 'yes'",
        "ALTER DATABASE postgres SET app.shown = 'no'",
        "ALTER DATABASE postgres SET app.shown = 'yes'",
    ),
    "namesake": _policy(
        "pg_has_role(team, 'MEMBER')",
        "ALTER ROLE team RENAME TO first_team; REVOKE first_team FROM ann; CREATE ROLE team ROLE ann",
        "CREATE ROLE team ROLE ann; ALTER TABLE t_@ ADD team regrole; UPDATE t_@ SET team = 'team'",
    ),
    "stored": (
        """CREATE ROLE cleared; CREATE ROLE keeper IN ROLE cleared; GRANT SELECT ON t_@ TO keeper;
        ALTER TABLE t_@ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t_@ TO cleared USING (true);
        CREATE MATERIALIZED VIEW v_@ AS TABLE t_@; ALTER TABLE v_@ OWNER TO keeper;
        GRANT SELECT ON v_@ TO ann""",
        "REVOKE cleared FROM keeper; REFRESH MATERIALIZED VIEW v_@",
        "v_@",
    ),
    "stored_call": (
        """CREATE FUNCTION f_@() RETURNS SETOF text LANGUAGE sql
            AS 'SELECT note FROM public.t_@ WHERE level < 9';
        CREATE VIEW w_@ AS SELECT f_@();
        CREATE MATERIALIZED VIEW v_@ AS TABLE w_@; GRANT SELECT ON v_@ TO ann""",
        f"{_RAISE}; REFRESH MATERIALIZED VIEW v_@",
        "v_@",
    ),
    "owners_loss": (
        """CREATE ROLE maker; GRANT SELECT ON t_@ TO maker;
        CREATE VIEW v_@ AS TABLE t_@; ALTER VIEW v_@ OWNER TO maker; GRANT SELECT ON v_@ TO ann""",
        "REVOKE ALL ON t_@ FROM maker; ALTER TABLE t_@ SET SCHEMA closed",
        "v_@",
    ),
    "inner_moved": _view(
        "TABLE w_@",
        "CREATE OR REPLACE VIEW w_@ AS SELECT 'masked' note; ALTER VIEW w_@ SET SCHEMA closed",
        "CREATE VIEW w_@ AS SELECT note FROM t_@",
    ),
    "stored_sample": (
        """ANALYZE t_@; CREATE MATERIALIZED VIEW v_@ AS
            SELECT histogram_bounds::text FROM pg_stats WHERE tablename = 't_@';
        GRANT SELECT ON v_@ TO ann""",
        "UPDATE t_@ SET note = id; ANALYZE t_@; REFRESH MATERIALIZED VIEW v_@",
        "v_@",
    ),
    "sample": (
        "GRANT SELECT ON t_@ TO ann; ANALYZE t_@",
        "DROP TABLE t_@",
        "(SELECT histogram_bounds::text FROM pg_stats WHERE tablename = 't_@')",
    ),
    "former_owner": (
        "CREATE INDEX i_@ ON t_@ (upper(note)); ALTER TABLE t_@ OWNER TO ann; ANALYZE t_@",
        "ALTER TABLE t_@ OWNER TO postgres",
        "(SELECT histogram_bounds::text FROM pg_stats WHERE tablename = 'i_@')",
    ),
    "in_c": (
        "GRANT EXECUTE ON FUNCTION pg_visibility_map(regclass) TO ann",
        "DROP TABLE t_@",
        "(SELECT 'SECRET' FROM pg_visibility_map('t_@'))",
    ),
}


def leaks(server):
    shows = "SELECT bool_or(x::text ~ 'SECRET') FROM {} x"
    return {
        name
        for name, (_, _, source) in _LEAKS.items()
        if answer(server, shows.format(source.replace("@", name)), "ann") is True
    }


@pytest.mark.every_version
def test_the_past_shows_nothing_that_the_plant_has_since_hidden(start_lab):
    made = ";".join(f"{_TABLE}; {case[0]}".replace("@", name) for name, case in _LEAKS.items())
    h = start_lab(lambda h: h.primary.sql(f"{_ANN}; {made}"), config=KEEPS_PAST).historian
    then = wait_until_kept(h)
    wait_for_answer(1, h.mirrors[0], "SELECT 1", "ann")
    assert leaks(h.mirrors[0]) == set(_LEAKS)
    insist(h.primary, ";".join(case[1].replace("@", name) for name, case in _LEAKS.items()))
    h.sync()
    with restore(h, then) as past:
        wait_for_answer(1, past, "SELECT 1", "ann")
        leaked = leaks(past)
        promise(not leaked, f"these show what the plant hides: {sorted(leaked)}")
        for name in "grouped", "latest", "filtered", "nested":
            wait_for_answer(True, past, f"SELECT count(*) > 0 FROM v_{name}")
        for name in "f_dropped()", "v_grouped", "t_own_row", "v_stored", "t_sample":
            assert f"public.{name}" in past.log()


_DEFINERS = """
CREATE FUNCTION part() RETURNS int SECURITY DEFINER RETURN 1;
CREATE FUNCTION whole() RETURNS int SECURITY DEFINER RETURN part() + part();
CREATE FUNCTION greet() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql
    AS 'BEGIN PERFORM public.part(); END';
DO $$ BEGIN
    IF current_setting('server_version_num')::int >= 170000 THEN
        EXECUTE 'CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()';
    END IF;
END $$"""


@pytest.mark.three_versions
def test_an_allowed_function_and_a_login_trigger_have_their_owners_rights(start_lab):
    h = start_lab(lambda h: h.primary.sql(_DEFINERS), config=KEEPS_PAST).historian
    then = wait_until_kept(h)
    h.sync()
    with restore(h, then, "--allow=public.whole()") as past:
        wait_for_answer(2, past, "SELECT whole()")
        assert answer(past, "SELECT part()") == "denied"


def test_row_security_leaves_a_small_table_open_until_one_of_its_rows_changes(start_lab):
    alarms = """CREATE TABLE alarms AS SELECT n id, n > 90 secret, now() FROM generate_series(1, 100) n;
        ALTER TABLE alarms ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON alarms USING (NOT secret AND id > 0)"""
    h = start_lab(lambda h: h.primary.sql(alarms), config=KEEPS_PAST).historian
    then, count = wait_until_kept(h), "SELECT count(*) FROM alarms"
    h.primary.sql("INSERT INTO alarms VALUES (101, false)")
    h.primary.sql("ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'")
    h.sync()
    with restore(h, then) as past:
        wait_for_answer(90, past, count)
        h.primary.sql("UPDATE alarms SET secret = true WHERE id = 7")
        wait_for_answer("denied", past, count)


_MONTHS = """
CREATE TABLE month_1 AS SELECT 1 n;
CREATE TABLE month_2 AS SELECT 2 n;
CREATE FUNCTION total(careless bool) RETURNS int LANGUAGE plpgsql AS $$
DECLARE month text; part int; total int := 0;
BEGIN
    FOR month IN SELECT table_name FROM information_schema.tables
        WHERE CASE WHEN table_name ~ '^month_' THEN has_table_privilege(table_name, 'SELECT') END
    LOOP
        IF careless THEN
            BEGIN EXECUTE 'TABLE ' || month INTO part; EXCEPTION WHEN OTHERS THEN part := 0; END;
        ELSE
            EXECUTE 'TABLE ' || month INTO part;
        END IF;
        total := total + part;
    END LOOP;
    RETURN total;
END $$"""


def test_a_report_that_lists_its_tables_fails_and_is_not_short(start_lab):
    h = start_lab(lambda h: h.primary.sql(_MONTHS), config=KEEPS_PAST).historian
    then = wait_until_kept(h)
    insist(h.primary, "DROP TABLE month_1")
    h.sync()
    with restore(h, then) as past:
        wait_for_answer(2, past, "TABLE month_2")
        total = answer(past, "SELECT total(false)")
        promise(total == "denied", f"{total} for a total of 3")
        with pytest.raises(psycopg.Error, match="permission denied for month_1"):
            past.sql("SELECT total(careless => true)")
        with past.connect() as reader, pytest.raises(psycopg.errors.InsufficientPrivilege):
            with reader.cursor().copy("COPY month_1 TO STDOUT") as rows:
                list(rows)
    with restore(h, then, "--allow=public.month_1") as past:
        wait_for_answer(3, past, "SELECT total(false)")


_ORDINARY = """
CREATE EXTENSION pgcrypto;
CREATE TYPE span AS RANGE (subtype = float8);
CREATE TABLE readings (day int, ts timestamptz, value float8) PARTITION BY LIST (day);
CREATE TABLE readings_0 PARTITION OF readings FOR VALUES IN (0);
CREATE TABLE readings_1 PARTITION OF readings FOR VALUES IN (1);
INSERT INTO readings SELECT n % 2, '2027-01-05', n FROM generate_series(1, 100) n"""
_DEPLOY = """
CREATE OR REPLACE VIEW good AS SELECT value FROM readings WHERE value IN (1, 2, 3);
DROP MATERIALIZED VIEW IF EXISTS peaks;
CREATE MATERIALIZED VIEW peaks AS
    SELECT to_char(date_trunc('day', ts), 'DD'), max(value) FROM readings WHERE ts <> now() GROUP BY 1"""


@pytest.mark.every_version
def test_an_ordinary_past_stays_open_after_retention_and_a_deployment(start_lab):
    lab = start_lab(lambda h: h.primary.sql(f"{_ORDINARY}; {_DEPLOY}"), config=KEEPS_PAST)
    h = lab.historian
    then = wait_until_kept(h)
    insist(h.primary, f"DROP TABLE readings_0; ALTER TABLE readings ADD source text; {_DEPLOY}")
    h.sync()
    expected = {
        "SELECT count(*) FROM good": 3,
        "SELECT ARRAY[now(), current_timestamp, 'now', clock_timestamp()]": [then] * 4,
        "SELECT max FROM peaks": 100,
        "SELECT count(*) FROM readings_0": 50,
        "SELECT length(gen_random_bytes(4)) + upper(span(1, 2))": 6,
    }
    with restore(h, then) as past:
        wait_for_answer(100, past, "SELECT count(*) FROM readings")
        got = {query: answer(past, query) for query in expected}
        promise(got == expected, got)
        assert lab.site.run([h.primary.bin_dir / "pg_dump", past.dsn]).stdout.count("2027-01-05") == 100
        assert "may not read" not in past.log()
