"""A hub's sessions have the settings on which its plants agree. Where they differ, somebody must choose."""

import contextlib
import re

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, needs_hub, outcome, rows
from steps import ask
from verdict import promise

from lab import wait_for
from lab.hub import major_of

pytestmark = needs_hub

_PLANT = """
CREATE SCHEMA shifts;
GRANT USAGE ON SCHEMA shifts TO PUBLIC;
CREATE TABLE shifts.log AS
  SELECT n, date '2026-01-01' + n AS day, 'Breaker tripped' AS note FROM generate_series(0, 364) n;
GRANT SELECT ON shifts.log TO PUBLIC;
CREATE SCHEMA nights CREATE VIEW log AS SELECT 7 AS n;
GRANT USAGE ON SCHEMA nights TO PUBLIC;
GRANT SELECT ON nights.log TO PUBLIC;
ALTER DATABASE postgres SET datestyle = 'iso, dmy';
ALTER DATABASE postgres SET default_text_search_config = english;
ALTER DATABASE postgres SET timezone = 'America/New_York';
ALTER ROLE reader SET search_path = shifts"""
_DECEMBER = "SELECT count(*) FROM log WHERE historian = 'north' AND day >= '01/12/2026'"


@pytest.fixture(scope="module")
def labs(create_plant):
    """They have two versions of PostgreSQL, if another has the stems of the hub's."""
    alike = [each for each in HUB_SERVERS if max(major_of(each), major_of(HUB_SERVERS[0])) < 18]
    labs = {
        "north": create_plant(pg_bin=HUB_SERVERS[0]),
        "south": create_plant(pg_bin=[HUB_SERVERS[0], *alike][-1]),
    }
    for lab in labs.values():
        lab.historian.primary.sql(_PLANT)
    return labs


@pytest.fixture(scope="module")
def shared_hub(labs):
    with hub_over(labs, HUB_SERVERS[0], allow_stale=True, may_lack=["*"]) as hub:
        yield hub


@pytest.fixture
def set_zones(hub, labs):
    def set_zones(*zones):
        for lab, zone in zip(labs.values(), zones):
            change(lab, f"ALTER DATABASE postgres SET timezone = '{zone}'")

    yield set_zones
    set_zones("America/New_York", "America/New_York")
    hub.reload({"postgres.timezone": None})
    wait_for_zone(hub, "America/New_York")


def wait_for_zone(hub, zone):
    wait_for(lambda: hub.value("SHOW timezone") == zone, f"the hub to have {zone}", 120, 0.2)


def test_sessions_and_sql_files_have_the_plants_settings(hub):
    (hub.sql_dir / "a.sql").write_text("CREATE VIEW advent AS SELECT extract(month FROM date '01/12/2026')")
    hub.stop()
    hub.start()
    hub.wait_for_historians()
    assert hub.value(_DECEMBER) == 31
    assert hub.value("SELECT count(*) FROM log WHERE to_tsvector(note) @@ to_tsquery('trip')") == 730
    assert hub.value("SHOW timezone") == "America/New_York"
    assert hub.value("TABLE advent") == 12
    assert "queries that depend" not in str(hub.status()["warnings"])


def test_the_operators_settings_come_first(hub):
    hub.reload({"postgres.timezone": "Asia/Tokyo", "postgres.settings.datestyle": "iso, mdy"})
    wait_for_zone(hub, "Asia/Tokyo")
    assert hub.value(_DECEMBER) == 354
    hub.reload({"postgres.timezone": None, "postgres.settings.datestyle": None})
    wait_for_zone(hub, "America/New_York")


def test_where_plants_differ_a_query_that_may_depend_on_it_fails_until_somebody_chooses(hub, set_zones):
    set_zones("America/New_York", "Europe/Oslo")
    warning = (
        "queries that depend on TimeZone fail, since the plants have 'America/New_York' or 'Europe/Oslo'"
    )
    hub.wait_until(lambda status: warning in str(status["warnings"]), "warn of the time zones", 120)
    with hub.session() as alice:
        assert rows(alice, "SELECT max(n), min(note) FROM log") == [(364, "Breaker tripped")]
        with fails("0A000", "may depend on TimeZone"):
            alice.execute("SELECT count(*) FROM log WHERE day < now()")
        alice.execute("SET timezone = 'UTC'")
        assert rows(alice, _DECEMBER) == [(31,)]
    hub.reload({"postgres.timezone": "Asia/Tokyo"})
    wait_for_zone(hub, "Asia/Tokyo")
    assert hub.value(_DECEMBER) == 31


def test_two_spellings_of_one_value_are_no_difference(hub, set_zones):
    set_zones("UTC", "Etc/UTC")
    wait_for_zone(hub, "Etc/UTC")
    assert hub.value(_DECEMBER) == 31


def test_a_row_depends_on_a_setting_only_if_one_of_its_fields_does(hub, set_zones):
    set_zones("America/New_York", "Europe/Oslo")
    hub.wait_until(lambda status: "depend on TimeZone" in str(status["warnings"]), "warn of the zones", 120)
    with hub.session() as alice:
        for query in (
            "SELECT count(to_json(t)) FROM (SELECT {column} FROM log) t",
            "SELECT count(to_json(u)) FROM (SELECT t FROM (SELECT {column} FROM log) t) u",
            "WITH t AS (SELECT {column} FROM log) SELECT count((SELECT t::text)) FROM t",
            "SELECT count(j::text) FROM ((SELECT {column} FROM log) a CROSS JOIN (SELECT 1) b) j",
            "SELECT count(ROW(n, {column})::text) FROM log",
            "SELECT count(r::text) FROM log, jsonb_to_record('{{}}') r (x {type})",
        ):
            assert rows(alice, query.format(column="note", type="text")) == [(730,)]
            with fails("0A000", "may depend on TimeZone"):
                alice.execute(query.format(column="day", type="timestamptz"))
        assert rows(alice, "SELECT count(*) FROM log, jsonb_each(jsonb_build_object(note, n))") == [(730,)]
        with fails("0A000", "may depend on TimeZone"):
            alice.execute("SELECT to_json(log) FROM log")


@pytest.mark.parametrize("catalog", ["pg_settings", "pg_db_role_setting"])
def test_a_plant_may_hide_its_settings(hub, labs, catalog):
    north = labs["north"]
    change(north, f"REVOKE SELECT ON {catalog} FROM PUBLIC; CREATE TABLE more AS SELECT 7")
    try:
        hub.reload()
        assert hub.value("SELECT count(*) FROM more") == 1
        assert hub.value(_DECEMBER) == 31
    finally:
        change(north, f"GRANT SELECT ON {catalog} TO PUBLIC; DROP TABLE more")


def test_plants_that_agree_need_no_choice(hub, labs):
    assert not [key for key in hub.config() if re.match(r"postgres\.(locale|timezone|settings)", key)]
    query = """SELECT ROW(day, day::timestamptz, n * interval '25 h', n / 7.0::float8, n::money, note::bytea,
      to_char(day, 'TMMonth'), to_char(n, 'L999D9'), to_tsvector(note), xmlelement(name a, note::bytea),
      upper(note), note < 'b', ARRAY[note, NULL], quote_ident('a'))::text FROM log WHERE n = 200"""
    assert hub.sql(query) == [(lab.historian.mirrors[0].value(query),) for lab in labs.values()]


@pytest.fixture
def bea_with(hub, labs):
    """`bea_with(setting)` is the session of a person whose role, which is not the last mapping's, has it."""
    with contextlib.ExitStack() as stack:

        def connect(setting, plants=tuple(labs)):
            for lab in labs.values():
                change(lab, "CREATE USER crew PASSWORD 'crew' IN ROLE pgdiode_readers")
                stack.callback(change, lab, "DROP USER crew")
            for name in plants:
                change(labs[name], f"ALTER ROLE crew SET {setting}")
            stack.enter_context(
                hub.also(person=[hub.person("bea")], mapping=[{"for": ["bea"], "role": "crew"}])
            )
            return stack.enter_context(hub.session("bea"))

        yield connect


def test_a_person_is_not_answered_by_another_roles_settings(bea_with):
    bea = bea_with("datestyle = 'iso, mdy'", plants=["north"])
    bea.execute("SET search_path = shifts")
    assert rows(bea, "SELECT max(n) FROM shifts.log") == [(364,)]
    with fails("HV000", "DateStyle, which is 'ISO, MDY' for this reader on the plant and 'ISO, DMY' in this"):
        bea.execute(_DECEMBER)
    bea.execute("SET datestyle = mdy")
    assert rows(bea, _DECEMBER) == [(354,)]


def test_a_session_keeps_its_search_path_as_it_would_on_the_plant(labs, bea_with):
    bea = bea_with("search_path = shifts")
    for lab in labs.values():
        change(lab, "ALTER ROLE crew SET search_path = nights")
    assert rows(bea, "SELECT max(n) FROM log") == [(364,)]
    assert rows(bea, "SELECT max(n) FROM nights.log") == [(7,)]


@pytest.mark.parametrize(
    "setting, query, answer",
    [
        ("datestyle = 'iso, mdy'", _DECEMBER.replace("log", "shifts.log"), 354),
        ("search_path = nights, shifts", "SELECT max(n) FROM log", 7),
        ("timezone = 'Asia/Tokyo'", "SELECT to_char(min(day)::timestamptz, 'TZ') FROM shifts.log", "JST"),
    ],
)
def test_a_person_has_the_settings_of_the_role_that_they_read_as(hub, bea_with, setting, query, answer):
    others = hub.sql(query)
    got = outcome(bea_with(setting), query)
    promise(got == [(answer,)], got)
    assert hub.sql(query) == others != got


def test_a_roles_setting_ends_if_the_operator_chooses_or_the_plant_resets_it(hub, labs, bea_with):
    def wait_for_beas(zone):
        def has_it():
            with hub.session("bea") as bea:
                return rows(bea, "SHOW timezone") == [(zone,)]

        wait_for(has_it, zone, 120, 0.2)

    assert rows(bea_with("timezone = 'Asia/Tokyo'"), "SHOW timezone") == [("Asia/Tokyo",)]
    for chosen in ("Europe/Oslo", None):
        hub.reload({"postgres.timezone": chosen})
        wait_for_beas(chosen or "Asia/Tokyo")
    for lab in labs.values():
        change(lab, "ALTER ROLE crew RESET timezone")
    wait_for_beas("America/New_York")


def test_a_new_session_has_the_time_zone_that_the_mirrors_have(hub, set_zones):
    set_zones("Asia/Tokyo", "Asia/Tokyo")
    zone, error = ask(hub, "SELECT current_setting('timezone') FROM log WHERE day < now()")
    promise(zone != "America/New_York", f"the zone is {zone}: {error}")
