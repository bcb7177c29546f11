"""JDBC and ODBC send settings that nobody chose. A hub gives them the plant's rows, or fails."""

import contextlib
import subprocess

import psycopg
import pyodbc
import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, is_refusal, needs_hub, outcome, rows
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from verdict import promise

from lab.build import CHECKOUT
from lab.hub import login_of

pytestmark = needs_hub

_ZONE = "America/New_York"
_PLANT = """
CREATE TABLE shifts AS SELECT date '2026-01-01' + n AS day FROM generate_series(0, 364) n;
CREATE TABLE readings AS
  SELECT timestamptz '2026-01-01' + n * interval '1 hour' AS ts, 1 AS mwh FROM generate_series(0, 239) n;
CREATE VIEW daily AS SELECT date_trunc('day', ts) AS day, sum(mwh) AS mwh FROM readings GROUP BY 1;
CREATE VIEW zone AS SELECT current_setting('timezone') AS name;
CREATE VIEW written AS SELECT concat(date '2026-12-01', interval '25 h', pi(), bytea 'a',
  to_tsvector('pumps'), current_setting('app.units'), current_setting('app.unit', true)) AS words;
ALTER DATABASE postgres SET app.units = metric;
CREATE SCHEMA spare CREATE VIEW shifts AS SELECT 1;
GRANT USAGE ON SCHEMA spare TO PUBLIC;
GRANT SELECT ON spare.shifts TO PUBLIC;
CREATE FUNCTION count_shifts() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM shifts';
CREATE VIEW counted AS SELECT count_shifts() AS shifts"""
_REFUSED = "refused"


def by_jdbc(dsn, query, zone=_ZONE):
    """`zone` is that of the reader's machine."""
    url = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}"
    url = url.format(**conninfo_to_dict(dsn)) + "&options=-cpgdiode.allow_stale=on"
    java = ["java", f"-Duser.timezone={zone}", "-cp", "/usr/share/java/postgresql.jar"]
    command = [*java, CHECKOUT / "tests/e2e/clients/Ask.java", url, f"{query} LIMIT ?", "1"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 or "PSQLException: ERROR" in done.stderr, done.stderr
    return int(done.stdout) if done.returncode == 0 else _REFUSED


def by_odbc(dsn, query):
    source = "Driver=PostgreSQL Unicode;Server={host};Port={port};Database={dbname};Uid={user};Pwd={password}"
    source = source.format(**conninfo_to_dict(dsn)) + ";SSLMode=prefer"
    with contextlib.closing(pyodbc.connect(source)) as session:
        session.execute("SET pgdiode.allow_stale = on")
        try:
            return int(session.execute(query).fetchval())
        except pyodbc.NotSupportedError:
            return _REFUSED


@pytest.fixture(scope="module")
def labs(create_plant):
    """The plants differ only in the order of dates."""
    labs = {
        name: create_plant(primary_settings={"timezone": _ZONE, "datestyle": style})
        for name, style in (("north", "iso, dmy"), ("south", "iso, mdy"))
    }
    labs["north"].historian.primary.sql(_PLANT)
    return labs


def site_of(labs):
    """Yields a reader's DSN on the plant north, and the hub."""
    north = labs["north"].historian
    with hub_over(labs, HUB_SERVERS[0], allow_stale=True, may_lack=["*"]) as hub:
        yield make_conninfo(north.primary.dsn, **login_of(north.mirrors[0])), hub


@pytest.fixture(scope="module")
def site(labs):
    yield from site_of({"north": labs["north"]})


@pytest.fixture(scope="module")
def site_of_two_orders(labs):
    yield from site_of(labs)


@pytest.mark.parametrize("ask", [by_jdbc, by_odbc])
def test_a_driver_does_not_choose_the_order_of_dates(site_of_two_orders, ask):
    plant, hub = site_of_two_orders
    december = "SELECT count(*) FROM shifts WHERE day >= '01/12/2026'"
    of_north = f"{december} AND historian = 'north'"
    assert ask(plant, december) == 31
    with hub.session() as alice:
        answer = outcome(alice, of_north)
        assert is_refusal(answer) or answer == [(31,)]
    got = ask(hub.dsn, of_north)
    promise(got in (31, _REFUSED), f"the hub gives {got} for the plant's 31")


def by_libpq(dsn, query):
    with psycopg.connect(dsn) as session:
        return rows(session, query)[0][0]


@pytest.mark.parametrize("ask", [by_jdbc, by_odbc, by_libpq])
def test_dates_that_every_order_reads_alike_need_no_choice(site_of_two_orders, ask):
    plant, hub = site_of_two_orders
    query = """SELECT count(*) FROM readings WHERE (ts > now() - interval '1 day' OR ts >= '2026-01-02 09:00')
      AND ts < date 'January 5, 2026' AND ts::text::date <> 'today' AND ts < 'infinity'"""
    assert ask(hub.dsn, query) == ask(plant, query) == 63


@pytest.mark.parametrize(
    "day, parameters",
    [
        ("%s", ["01/12/2026"]),
        ("('01/12/' || extract(year FROM day))::date", []),
        ("ANY ('{01/12/2026}')", []),
        ("lower('[01/12/2026,)'::tsrange)", []),
        ("""(SELECT d FROM jsonb_to_record('{"d": "26-12-01"}') r (d timestamptz))""", []),
    ],
)
def test_a_date_whose_order_matters_is_refused_however_it_comes(site_of_two_orders, day, parameters):
    with site_of_two_orders[1].session() as alice, fails("0A000", "may depend on DateStyle"):
        rows(alice, f"SELECT count(*) FROM shifts WHERE day >= {day}", *parameters)


def test_no_handler_takes_such_a_date_for_bad_input(site_of_two_orders):
    with site_of_two_orders[1].session() as alice:
        alice.execute(
            """CREATE FUNCTION pg_temp.try(t text) RETURNS date LANGUAGE plpgsql
            AS 'BEGIN RETURN t::date; EXCEPTION WHEN OTHERS THEN RETURN NULL; END'"""
        )
        query = "SELECT count(*) FROM shifts WHERE day >= pg_temp.try(%s)"
        assert rows(alice, query, "2026-12-01") == [(31,)]
        assert rows(alice, query, "never") == [(0,)]
        with pytest.raises(psycopg.Error, match="may depend on DateStyle"):
            rows(alice, query, "01/12/2026")


@pytest.mark.parametrize("ask", [by_jdbc, by_odbc])
def test_where_plants_agree_a_driver_has_their_order(site, ask):
    assert ask(site[1].dsn, "SELECT count(*) FROM shifts WHERE day >= '01/12/2026'") == 31


@pytest.mark.parametrize("zone", [_ZONE, "UTC"])
def test_a_plants_view_and_a_condition_on_it_share_a_time_zone(site, zone):
    plant, hub = site
    query = "SELECT coalesce(sum(mwh), 0) FROM daily WHERE day = '2026-01-05'"
    assert by_jdbc(plant, query, zone) == 24
    got = by_jdbc(hub.dsn, query, zone)
    promise(got == 24, f"the hub gives {got} for the plant's 24")


def test_only_a_value_that_names_an_order_chooses_one(site_of_two_orders):
    december = "SELECT count(*) FROM shifts WHERE day >= '01/12/2026'"
    with site_of_two_orders[1].session() as alice:
        for commands, days in (
            ("SET datestyle = iso", None),
            ("BEGIN; SET datestyle = dmy", 31),
            ("ROLLBACK", None),
            ("SET datestyle = mdy; SET datestyle = iso", 354),
            ("RESET datestyle; SET datestyle = sql", None),
            ("SET datestyle = german", 31),
        ):
            alice.execute(commands)
            with contextlib.nullcontext() if days else fails("0A000", "may depend on DateStyle"):
                assert rows(alice, december) == [(days,)]


@pytest.mark.parametrize(
    "setting",
    [
        "datestyle = sql",
        "datestyle = sql, mdy",
        "intervalstyle = iso_8601",
        "extra_float_digits = -9",
        "bytea_output = escape",
        "default_text_search_config = simple",
        "search_path = spare, public",
    ],
)
def test_a_plants_views_have_the_sessions_settings(site, setting):
    plant, hub = site
    query = "SELECT words, shifts FROM written, counted"
    with psycopg.connect(plant, autocommit=True) as on_plant, hub.session() as alice:
        for command in (f"SET {setting}", f"RESET {setting.split()[0]}"):
            on_plant.execute(command)
            alice.execute(command)
            assert rows(alice, query) == rows(on_plant, query)


def test_a_functions_own_zone_ends_with_it(site):
    with site[1].session() as alice:
        alice.execute(
            """CREATE FUNCTION pg_temp.in_tokyo() RETURNS text STABLE SET timezone = 'Asia/Tokyo'
            RETURN (SELECT name FROM zone)"""
        )
        assert rows(alice, "SELECT pg_temp.in_tokyo(), (SELECT name FROM zone)") == [("Asia/Tokyo", _ZONE)]
