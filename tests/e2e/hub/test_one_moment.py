"""Within one statement, a hub sees a historian at one committed position.

Each commit adds a row to `readings` and one to `alarms`. A statement is held at `gate()` between its scans.
"""

import contextlib

import pyodbc
import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows, wait_until_live
from kits.hub_gate import held_at_the_gate
from psycopg.conninfo import conninfo_to_dict

from lab import wait_for
from lab.daemon import end
from lab.hub import major_of

pytestmark = needs_hub

_ADD = "INSERT INTO readings VALUES (1); INSERT INTO alarms VALUES (1)"
_PLANT = f"""
CREATE TABLE readings (n int, ts timestamptz DEFAULT '2500-07-01Z');
CREATE TABLE alarms (LIKE readings INCLUDING DEFAULTS);
{_ADD};
CREATE TABLE events (n int) PARTITION BY LIST (n);
CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2);
CREATE TABLE events_3 AS SELECT 3 AS n;
CREATE TABLE events_5 PARTITION OF events FOR VALUES IN (5);
INSERT INTO events VALUES (1), (2), (5);
CREATE TABLE swapped AS SELECT 1 AS n;
CREATE TABLE heat AS SELECT tag, 0 AS c FROM generate_series(1, 100) tag;
CREATE TABLE samples AS SELECT generate_series(0, 19999) AS n;
CREATE VIEW shown AS SELECT 1 AS n;
CREATE SCHEMA live; CREATE SCHEMA staging;
CREATE TABLE live.loads AS SELECT 1 AS n;
CREATE TABLE staging.loads AS SELECT 2 AS n;
GRANT USAGE ON SCHEMA live, staging TO PUBLIC;
GRANT SELECT ON live.loads, staging.loads TO PUBLIC;
CREATE TABLE meters AS SELECT 10 AS n, 0 AS spare;
CREATE TABLE lines AS SELECT 1 AS n;
CREATE TABLE spur AS SELECT 1 AS n;
CREATE FUNCTION factor() RETURNS int STABLE RETURN 1;
CREATE VIEW scaled AS SELECT n * factor() AS n FROM lines;
CREATE TABLE guarded AS SELECT 1 AS n;
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY few ON guarded USING (n = 1);
CREATE MATERIALIZED VIEW daily AS SELECT 1 AS n;
CREATE UNIQUE INDEX ON daily (n);
CREATE VIEW checks AS SELECT generic_plans AS runs FROM pg_prepared_statements WHERE name = 'redefined';
"""
_FUNCTIONS = """
CREATE FUNCTION gate() RETURNS int LANGUAGE plpgsql
  AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN 0; END';
CREATE FUNCTION count_of(t regclass) RETURNS bigint STABLE LANGUAGE plpgsql
  AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || t INTO n; RETURN n; END $$;
CREATE FUNCTION stable_alarms() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM alarms';
CREATE FUNCTION difference() RETURNS bigint LANGUAGE plpgsql
  AS $$ BEGIN RETURN count_of('readings') + gate() - stable_alarms(); END $$;
CREATE FUNCTION latest_alarms() RETURNS bigint VOLATILE LANGUAGE sql AS 'SELECT count(*) FROM alarms';
CREATE FUNCTION alarms_per(hours int) RETURNS numeric STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT sum(n / hours) FROM alarms);
EXCEPTION WHEN division_by_zero THEN
  RETURN 0;
END $$;
"""
_SWAP_COLUMNS = "; ".join(
    f"ALTER TABLE meters RENAME {how}" for how in ("n TO x", "spare TO n", "x TO spare")
)
_SWAP_SCHEMAS = (
    "ALTER SCHEMA live RENAME TO x; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA x RENAME TO staging"
)
_READINGS, _ALARMS = "(SELECT count(*) FROM readings)", "(SELECT count(*) FROM alarms)"
_DIFFERENCE = f"SELECT {_READINGS} + gate() - {_ALARMS}"
_RESCANS = "SELECT (SELECT count(*) FROM alarms WHERE n <= g) FROM generate_series(1, 3) g"
_HOT = "SELECT n FROM generate_series(1, 100) n WHERE 90 < (SELECT max(c) FROM heat WHERE tag = n)"
_FAR_AHEAD = "(SELECT count(*) FROM {} WHERE ts AT TIME ZONE 'Europe/Oslo' = '2500-07-01 02:00')"


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(mirrors=2, audit_mirrors=1)
    lab.historian.primary.sql(_PLANT)
    # The plant must remove no old rows, or replay would wait for the statements that these tests hold open.
    with lab.historian.primary.connect() as keeper:
        keeper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
        yield lab


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=lambda server: f"hub{major_of(server)}")
def hub(request, lab):
    with hub_over({"north": lab}, request.param, allow_stale=True) as hub:
        # Those of an SQL file are dropped under running queries whenever a plant changes a table.
        hub.admin.sql(f"SET search_path = public; {_FUNCTIONS}")
        yield hub


@pytest.fixture
def alice(hub, lab):
    """She reads the audit mirror, since a live one cancels old queries on a busy machine."""
    lab.historian.sync()
    with hub.session() as session:
        session.execute("SET pgdiode.use_audit_mirrors = on")
        yield session


def wait_for_transactions(lab, count):
    """On the audit mirror."""
    query = "SELECT count(DISTINCT pid) FROM pg_locks WHERE relation = 'alarms'::regclass"
    wait_for(lambda: lab.historian.mirrors[-1].value(query) == count, f"{count} open transactions")


def test_a_commit_between_two_scans_shows_in_neither(hub, lab, alice):
    for query in (
        _DIFFERENCE,
        "SELECT max(c) - min(c) FROM (SELECT (SELECT count(*) FROM alarms WHERE n <= g) + gate()"
        " FROM generate_series(1, 2) g) rescans (c)",
        "SELECT count_of('readings') + gate() - count_of('alarms')",
        "SELECT difference()",
        "SELECT count(*) + gate() - regexp_count(table_to_xml('alarms', true, false, '')::text, '<row>')"
        " FROM readings",
        "SELECT count(*) + gate() - stable_alarms() FROM readings",
        f"SELECT {_FAR_AHEAD.format('readings')} + gate() - {_ALARMS}",
        f"SELECT {_READINGS} + gate() - {_FAR_AHEAD.format('alarms')}",
    ):
        with held_at_the_gate(hub, alice, query) as answer:
            change(lab, _ADD)
        assert answer.result() == [(0,)], query


def test_a_volatile_function_sees_later_commits_as_on_a_plant(hub, lab, alice):
    query = f"SELECT {_READINGS}, gate() + latest_alarms(), {_ALARMS}"
    with held_at_the_gate(hub, alice, query) as answer:
        change(lab, _ADD)
    ((before, latest, after),) = answer.result()
    assert before == after == latest - 1


def test_each_cursor_keeps_its_moment_while_other_statements_go_on(lab, alice):
    ((count,),) = rows(alice, _ALARMS)
    alice.execute("BEGIN")
    for added, name in enumerate(("older", "newer")):
        alice.execute(f"DECLARE {name} SCROLL CURSOR FOR {_RESCANS}")
        assert rows(alice, f"FETCH {name}") == [(count + added,)]
        change(lab, _ADD)
    with fails("22012", "division by zero"), alice.transaction():
        alice.execute(f"SELECT 1 / ({_READINGS} - {_ALARMS})")
    assert rows(alice, _ALARMS) == [(count + 2,)]
    wait_for_transactions(lab, 2)
    assert rows(alice, "FETCH ALL newer") == [(count + 1,)] * 2
    assert rows(alice, "FETCH ALL older") == [(count,)] * 2
    assert rows(alice, "FETCH FIRST older") == [(count,)]
    alice.execute("CLOSE older")
    wait_for_transactions(lab, 1)
    alice.execute("ROLLBACK")
    wait_for_transactions(lab, 0)


@pytest.mark.parametrize(
    "meanwhile", ["c = 20 WHERE tag <= 20", "c = 99 WHERE tag <= 10"], ids=["cool", "heat"]
)
def test_a_held_cursor_gives_each_row_once(hub, lab, alice, meanwhile):
    """At the commit, PostgreSQL runs it again, and skips as many rows as it has given."""
    source = "Driver=PostgreSQL Unicode;Server={host};Port={port};Database={dbname};Uid={user};Pwd={password}"
    source += ";SSLMode=prefer;UseDeclareFetch=1;Fetch=10"  # Every query is then a cursor WITH HOLD.
    change(lab, "UPDATE heat SET c = CASE WHEN tag > 10 THEN 95 ELSE 20 END")
    alice.autocommit = False
    odbc = pyodbc.connect(source.format(**conninfo_to_dict(hub.dsn)))
    with contextlib.closing(odbc), alice.cursor("report", withhold=True) as report:
        odbc.execute("SET pgdiode.allow_stale = on; SET pgdiode.use_audit_mirrors = on")
        cursors = [report.execute(_HOT), odbc.execute(_HOT)]
        starts = [cursor.fetchmany(30) for cursor in cursors]
        change(lab, f"UPDATE heat SET {meanwhile}")
        for cursor, start in zip(cursors, starts):
            cursor.connection.commit()
            assert [row[0] for row in start + cursor.fetchall()] == list(range(11, 101))


def test_no_transaction_stays_on_a_mirror_that_no_scan_can_need(lab, alice):
    alice.execute("BEGIN; DECLARE plain CURSOR FOR TABLE alarms; FETCH plain")
    assert rows(alice, f"{_DIFFERENCE} + %s", 0) == [(0,)]  # With a parameter, its portal stays open.
    wait_for_transactions(lab, 0)
    assert rows(alice, _DIFFERENCE) == [(0,)]
    assert last_query(alice, "attempts") == {"north": 2}


@contextlib.contextmanager
def without_its_mirror(lab, session):
    mirrors = {mirror.address(2): mirror for mirror in lab.historian.mirrors}
    used = mirrors[last_query(session, "mirror")["north"]]
    end(used.processes())
    try:
        yield
    finally:
        used.start()
        wait_until_live(used)


def test_no_sibling_answers_the_rest_of_a_statement_from_other_rows(hub, lab):
    with hub.session() as session:
        session.execute("SET pgdiode.allow_partial = on")
        session.execute(f"BEGIN; DECLARE counts CURSOR FOR {_RESCANS}; FETCH counts")
        change(lab, _ADD)
        with without_its_mirror(lab, session):
            with fails("40001", 'historian "north" could not finish.*cannot be left out'):
                session.execute("FETCH counts")
            session.execute("ROLLBACK")
            assert rows(session, _ALARMS) == [(lab.historian.primary.value(_ALARMS),)]


def test_a_cursor_goes_on_at_a_sibling_that_gives_the_same_rows(hub, lab):
    with hub.session() as session:
        session.execute("BEGIN; DECLARE export CURSOR FOR SELECT n FROM samples")
        found = rows(session, "FETCH 400 export")
        assert last_query(session, "rows") == {"north": 400}
        with without_its_mirror(lab, session):
            found += rows(session, "FETCH ALL export")  # These are two batches.
    assert found == [(n,) for n in range(20000)]


def test_a_change_of_the_catalog_that_has_not_committed_fails_nothing(hub, lab, alice):
    with lab.historian.primary.connect() as plant:
        with held_at_the_gate(hub, alice, _DIFFERENCE) as answer:
            plant.execute("BEGIN; GRANT SELECT ON alarms TO PUBLIC; ROLLBACK")
            plant.execute("BEGIN; GRANT SELECT ON readings TO PUBLIC")
            change(lab, _ADD)
        plant.execute("ROLLBACK")
    assert answer.result() == [(0,)]


@pytest.mark.parametrize(
    "table, redefine, undo",
    [
        (
            "events",
            "DROP TABLE events_1; INSERT INTO events VALUES (2)",
            "CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1); INSERT INTO events VALUES (1)",
        ),
        (
            "events",
            "ALTER TABLE events ATTACH PARTITION events_3 FOR VALUES IN (3)",
            "ALTER TABLE events DETACH PARTITION events_3",
        ),
        ("swapped", "DROP TABLE swapped; CREATE TABLE swapped AS SELECT 1 AS n", "SELECT"),
        ("shown", "CREATE OR REPLACE VIEW shown AS SELECT 2 AS n", "SELECT"),
        ("live.loads", _SWAP_SCHEMAS, _SWAP_SCHEMAS),
        ("meters WHERE n = 10", _SWAP_COLUMNS, _SWAP_COLUMNS),
        ("lines", "ALTER TABLE spur INHERIT lines", "ALTER TABLE spur NO INHERIT lines"),
        ("scaled WHERE n = 1", "CREATE OR REPLACE FUNCTION factor() RETURNS int STABLE RETURN 2", "SELECT"),
        ("guarded", "ALTER POLICY few ON guarded USING (n > 0)", "SELECT"),
    ],
    ids=[
        "dropped_partition",
        "attached_partition",
        "swapped_table",
        "replaced_view",
        "swapped_schemas",
        "swapped_columns",
        "new_child",
        "replaced_function",
        "altered_policy",
    ],
)
def test_a_definition_that_is_newer_than_the_moment_fails_the_statement(hub, lab, table, redefine, undo):
    query = f"SELECT {_READINGS} + gate() - (SELECT count(*) FROM {table})"
    with hub.session() as session:
        # Its first row keeps the hub from running it again.
        with held_at_the_gate(hub, session, f"SELECT 0 UNION ALL {query}") as answer:
            change(lab, f"{_ADD}; {redefine}")
        answer.exception()  # The second scan must not meet the undoing.
        change(lab, undo)
        with fails("40001", 'historian "north" could not finish'):
            answer.result()
        session.execute("SET pgdiode.use_audit_mirrors = on")
        assert rows(session, query) == [(lab.historian.primary.value(query.replace("gate()", "0")),)]


def rescans_of(table):
    """Twelve scans, with the gate before the tenth."""
    pause = "CASE g WHEN 10 THEN (SELECT gate()) ELSE 0 END"
    sums = f"SELECT {pause} + (SELECT sum(n) FROM {table} WHERE n > -g)"
    return f"SELECT max(s) - min(s) FROM ({sums} FROM generate_series(1, 12) g OFFSET 0) rescans (s)"


def test_many_rescans_share_a_check_of_definitions(alice):
    rows(alice, _HOT)
    assert rows(alice, "SELECT runs FROM checks") == [(5,)]


def test_a_late_rescan_does_not_read_another_schemas_table(hub, lab):
    with hub.session() as session:
        with held_at_the_gate(hub, session, rescans_of("live.loads")) as answer:
            change(lab, _SWAP_SCHEMAS)
        with fails("40001", "the plant has redefined (live|staging).loads"):
            answer.result()


@pytest.mark.parametrize(
    "table, meanwhile",
    [
        ("daily", "REFRESH MATERIALIZED VIEW CONCURRENTLY daily"),
        ("events", "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC"),
        ("scaled", "GRANT SELECT ON scaled TO PUBLIC; GRANT EXECUTE ON FUNCTION factor TO reader"),
        (
            "live.loads",
            "GRANT USAGE ON SCHEMA live, staging TO reader; GRANT SELECT (n) ON live.loads TO reader",
        ),
    ],
    ids=["refresh", "grant_on_tables", "grant_on_view", "grant_on_schema_and_column"],
)
def test_a_statement_outlasts_what_redefines_nothing(hub, lab, table, meanwhile):
    with hub.session() as session:
        with held_at_the_gate(hub, session, rescans_of(table)) as answer:
            change(lab, meanwhile)
        assert answer.result() == [(0,)]


def test_a_plant_may_hide_its_locks(hub, lab):
    change(lab, "REVOKE ALL ON FUNCTION pg_lock_status FROM PUBLIC")
    try:
        with hub.session() as session:
            assert rows(session, _DIFFERENCE) == [(0,)]
        test_a_late_rescan_does_not_read_another_schemas_table(hub, lab)
    finally:
        change(lab, "GRANT EXECUTE ON FUNCTION pg_lock_status TO PUBLIC")


def test_a_function_that_catches_an_error_keeps_the_moment(hub, lab, alice):
    for before_the_gate in ("alarms_per(0)", f"0 * {_READINGS} + alarms_per(0)"):
        expected = rows(alice, _ALARMS)
        query = f"SELECT {before_the_gate} + gate() + alarms_per(0) + alarms_per(1)"
        with held_at_the_gate(hub, alice, query) as answer:
            change(lab, _ADD)
        assert answer.result() == expected, query


def test_one_historians_error_does_not_end_anothers_transaction(lab):
    with hub_over({"north": lab, "south": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        (hub.sql_dir / "functions.sql").write_text(_FUNCTIONS)
        hub.reload()
        total = hub.value("SELECT sum(alarms_per(g % 2)) FROM generate_series(1, 40) g")
        assert total == 40 * lab.historian.primary.value(_ALARMS)
