"""A hub whose tzdata is not its plant's gives the plant's answer, and fails only at the times that differ."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, needs_hub, rows

pytestmark = [needs_hub, pytest.mark.skipif(os.geteuid() != 0, reason="the hub's own tzdata needs root")]

_ZONES = Path("/usr/share/zoneinfo")
_ZONE = "America/Phoenix"
# In the hub's release, the zone is an hour further east from November 2026 on.
_NEW_RULES = """
Zone {zone} -7:00 - MST 2026 Nov 1
            -6:00 - CST"""
_PLANT = """
CREATE TABLE readings AS SELECT start + n * interval '1 h' AS ts, n AS mwh
  FROM unnest('{2026-10-29 00:00-07, 2027-01-04 00:00-07}'::timestamptz[]) start, generate_series(0, 47) n"""
_DAY = "ts >= '{0} 00:00-07' AND ts < timestamptz '{0} 00:00-07' + interval '48 h'"
_QUERIES = [
    f"SELECT ts::date::text, sum(mwh) FROM readings WHERE {_DAY} GROUP BY 1 ORDER BY 1",
    f"SELECT extract(epoch FROM date_trunc('day', ts)), count(*) FROM readings"
    f" WHERE {_DAY} GROUP BY 1 ORDER BY 1",
    f"SELECT count(*) FROM readings WHERE {_DAY} AND extract(hour FROM ts) = mwh",
    f"SELECT to_char(ts, 'DD HH24'), ts::time, ts::text FROM readings WHERE {_DAY} ORDER BY mwh",
    f"SELECT count(*) FROM (SELECT ts FROM readings WHERE {_DAY} OFFSET 0) r WHERE ts::date = '{{0}}'",
    "SELECT mwh FROM readings WHERE ts = '{0} 14:00'",
    "SELECT mwh FROM readings WHERE ts = date '{0}'",
    "SELECT mwh FROM readings WHERE ts = timestamp '{0} 14:00'",
    "SELECT mwh FROM readings WHERE ts = ANY (ARRAY['{0} 14:00']::timestamp[]::timestamptz[])",
    "SELECT mwh FROM readings WHERE ts <@ tstzrange '[{0} 14:00, {0} 15:00)'",
    "SELECT mwh FROM readings WHERE ts = to_timestamp('{0}', 'YYYY-MM-DD')",
    "SELECT mwh FROM readings"
    " WHERE ts = timestamptz '2026-10-01 00:00-07' + (date '{0}' - '2026-10-01') * interval '1 d'",
    "SELECT mwh FROM readings, generate_series('2026-10-01 00:00-07'::timestamptz, '{0} 12:00-07', '1 d') d"
    " WHERE ts = d ORDER BY ts",
]


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(primary_settings={"timezone": _ZONE})
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    """Debian's PostgreSQL reads the machine's zones, which this hub alone sees changed."""
    debian = next(server for server in HUB_SERVERS if server.startswith("/usr/lib/"))
    with hub_over({"north": lab}, debian, allow_stale=True) as hub:
        zones = shutil.copytree(_ZONES, hub.home / "zoneinfo", symlinks=True)
        for zone in (_ZONE, "America/Creston"):
            subprocess.run(
                ["zic", "-d", zones, "-"], input=_NEW_RULES.format(zone=zone) + "\n", text=True, check=True
            )
        uid = hub.site.uid
        enter = f'mount --bind {zones} {_ZONES} && exec unshare --map-user={uid} --map-group={uid} "$@"'
        hub.stop()
        hub.command = ["unshare", "--map-root-user", "--mount", "sh", "-c", enter, "sh", *hub.command()].copy
        hub.start()
        hub.wait_for_historians()
        hub.reload()
        yield hub


@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize("query", _QUERIES)
def test_only_a_time_on_which_the_rules_differ_fails(shared_hub, lab, query, pushdown):
    with shared_hub.session() as alice:
        alice.execute(f"SET pgdiode.pushdown = {pushdown}")
        agreed = query.format("2026-10-29")
        assert rows(alice, agreed) == lab.historian.primary.sql(agreed) != []
        with fails("0A000", f"different rules for the time zone {_ZONE}"):
            alice.execute(query.format("2027-01-04"))


def test_instants_need_no_rules(shared_hub, lab):
    query = f"""SELECT count(*), extract(epoch FROM max(ts)) FROM readings
                WHERE {_DAY.format("2027-01-04")} AND ts > now() - interval '900000 h'"""
    assert shared_hub.sql(query) == lab.historian.primary.sql(query)


def test_a_zone_that_is_chosen_has_the_hubs_rules_until_it_is_reset(shared_hub):
    with shared_hub.session() as alice:
        alice.execute(f"SET TimeZone = '{_ZONE}'; SET plan_cache_mode = force_generic_plan")
        alice.execute("PREPARE hour AS SELECT to_char(max(ts), 'HH24') FROM readings")
        assert rows(alice, "EXECUTE hour") == [("00",)]
        alice.execute("RESET TimeZone")
        with fails("0A000", "different rules"):
            alice.execute("EXECUTE hour")


def test_the_zone_of_a_role_is_compared_too(hub, lab):
    change(lab, "CREATE USER crew PASSWORD 'x' IN ROLE pgdiode_readers")
    change(lab, "ALTER ROLE crew SET timezone = 'america/creston'")
    people = [hub.person("alice"), hub.person("bob")]
    hub.reload({"person": people, "mapping": [{"role": "crew", "for": ["bob"]}, {"role": "reader"}]})
    hub.reload()
    with hub.session("bob") as bob, fails("0A000", "different rules for the time zone America/Creston"):
        bob.execute(_QUERIES[0].format("2027-01-04"))
