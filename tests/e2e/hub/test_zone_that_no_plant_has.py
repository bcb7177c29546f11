"""A session on a hub that sets nothing gets an answer that a session on the plant would, or fails."""

import psycopg
import pytest
from hub_tools import HUB_SERVERS, change, hub_over, needs_hub, outcome, rows
from verdict import promise

from lab import wait_for

pytestmark = needs_hub

_ZONE = "America/New_York"
_PLANT = """
CREATE TABLE readings AS SELECT 1767225600 + n * 3600::bigint AS stamp, n AS mwh
  FROM generate_series(0, 239) n;
CREATE VIEW daily AS SELECT date_trunc('day', to_timestamp(stamp)) AS day, count(*) FROM readings GROUP BY 1
"""
_REPORT = """
CREATE FUNCTION energy_of(day date) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
DECLARE
  midnight bigint := extract(epoch FROM day::timestamptz);
BEGIN
  RETURN (SELECT sum(mwh) FROM readings WHERE stamp >= midnight AND stamp < midnight + 86400);
END $$;
CREATE FUNCTION energy_from(start numeric) RETURNS bigint STABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT sum(mwh) FROM readings WHERE stamp >= start); END';
CREATE FUNCTION start_of(day text) RETURNS numeric STABLE RETURN extract(epoch FROM day::timestamptz)"""
_REPORTS = [
    "SELECT energy_of('2026-01-05')",
    "SELECT energy_from(extract(epoch FROM timestamptz '2026-01-05'))",
    "SELECT sum(mwh) FROM readings WHERE stamp >= start_of('2026-01-05')",
    """DO $$DECLARE start numeric := extract(epoch FROM timestamptz '2026-01-05');
       BEGIN PERFORM set_config('report.energy', energy_from(start)::text, false); END$$;
       SHOW report.energy""",
]


def report(session, commands):
    """The last command's rows, or the error."""
    try:
        answer = session.execute(commands)
    except psycopg.Error as error:
        return error
    answer.nextset()
    return answer.fetchall()


@pytest.fixture(scope="module")
def plants(create_plant):
    labs = {name: create_plant(primary_settings={"timezone": _ZONE}) for name in ("north", "south")}
    labs["north"].historian.primary.sql(f"{_PLANT}; {_REPORT}")
    return labs


@pytest.fixture
def site(plants):
    with hub_over(plants, HUB_SERVERS[0], allow_stale=True, may_lack=["*"]) as hub:
        yield plants, hub
        for lab in plants.values():
            change(lab, "ALTER DATABASE postgres RESET timezone")


@pytest.mark.parametrize("zone", [_ZONE, "Asia/Tokyo"])
def test_an_open_session_has_one_zone_after_the_plants_change_theirs(site, zone):
    labs, hub = site
    query = "SELECT count FROM daily WHERE day = '2026-01-05'"
    plant = labs["north"].historian.primary
    with hub.session() as dashboard, plant.connect() as on_plant:

        def has_followed():
            outcome(dashboard, query)  # A dashboard never lets its connections to the mirrors go idle.
            return hub.value("SHOW timezone") == zone

        assert rows(dashboard, query) == [(24,)]
        for lab in labs.values():
            change(lab, f"ALTER DATABASE postgres SET timezone = '{zone}'")
        wait_for(has_followed, "the hub to follow", 120, 0.2)
        assert rows(on_plant, query) == plant.sql(query) == hub.sql(query) == [(24,)]
        got = outcome(dashboard, query)
    promise(got == [(24,)], f"{got}, where old and new sessions of the plant get 24")


@pytest.mark.parametrize("zone", [_ZONE, "Asia/Tokyo"])
def test_a_shared_function_does_not_fall_back_to_utc(site, zone):
    labs, hub = site
    (hub.sql_dir / "report.sql").write_text(_REPORT)
    hub.reload()
    change(labs["south"], f"ALTER DATABASE postgres SET timezone = '{zone}'")
    differ = zone != _ZONE
    wait_for(
        lambda: bool(hub.value("SHOW pgdiode.unchosen_settings")) == differ, "the hub to follow", 120, 0.2
    )
    with hub.session() as alice, labs["north"].historian.primary.connect() as on_plant:
        for query in _REPORTS:
            got, right = report(alice, query), report(on_plant, query)
            refused = differ and "may depend on TimeZone" in str(got)
            promise(refused or got == right, f"the hub gives {got} for the plant's {right}: {query}")
        assert rows(alice, "SELECT energy_from(0)") == rows(on_plant, "SELECT energy_from(0)")
        assert len(rows(alice, "SELECT now(), * FROM pgdiode.historians")) == 2
