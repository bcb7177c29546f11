"""A statement keeps the fleet, the settings and the report with which it began, from batch to batch."""

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows

from lab import wait_for

pytestmark = needs_hub

_PLANT = """
CREATE TABLE tags AS SELECT generate_series(1, 2) AS id;
CREATE VIEW energy AS SELECT id, 10 * current_setting('app.kwh_per_pulse')::int AS kwh FROM tags"""
# Each row of the cursor asks the plants again.
_TOTAL = """CREATE FUNCTION total(n int) RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT sum(kwh) FROM energy {}); END'"""
_REPORT = "DECLARE report CURSOR FOR SELECT total(n) FROM generate_series(1, 2) n"


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(primary_settings={"app.kwh_per_pulse": "1"})
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    """One plant stands for two."""
    with hub_over({"north": lab, "south": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        yield hub


@pytest.fixture
def alice(hub):
    with hub.session() as session:
        yield session


def define_total(hub, condition=""):
    (hub.sql_dir / "total.sql").write_text(_TOTAL.format(condition))
    hub.reload()


def test_a_new_historian_stays_out_and_one_that_has_left_fails_it(hub, alice):
    both = hub.config()["historian"]
    hub.reload({"historian": both[:1]})
    alice.execute(_TOTAL.format("").replace("total", "pg_temp.total"))
    report = _REPORT.replace("total", "pg_temp.total")
    with alice.transaction():
        alice.execute(report)
        assert rows(alice, "FETCH 1 FROM report") == [(20,)]
        hub.reload({"historian": both})
        assert rows(alice, "FETCH 1 FROM report") == [(20,)]
    with fails("40001", '"south".*taken off the hub'), alice.transaction():
        alice.execute(report)
        assert rows(alice, "FETCH 1 FROM report") == [(40,)]
        hub.reload({"historian": both[:1], "retired_historians": ["south"]})
        alice.execute("FETCH 1 FROM report")
    assert rows(alice, "SELECT pg_temp.total(1)") == [(20,)]


def test_the_last_query_keeps_who_was_left_out_of_an_earlier_batch(hub, alice):
    north, south = hub.config()["historian"]
    hub.configure({"historian": [north, south | {"mirrors": []}]})
    define_total(hub, "WHERE historian = ''north''")
    alice.execute("SET pgdiode.allow_partial = on")
    with alice.transaction():
        alice.execute("DECLARE report CURSOR FOR SELECT total(id) FROM tags")
        for _ in range(2):
            assert rows(alice, "FETCH 1 FROM report") == [(20,)]
        assert last_query(alice, "outcome")["south"] == "unreachable"


def test_a_new_reader_does_not_interrupt_it(hub, lab, alice):
    """The mirror reloads its files for that too."""
    define_total(hub)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    with alice.transaction():
        alice.execute(_REPORT)
        first = rows(alice, "FETCH 1 FROM report")
        # A new transaction would see other rows, and so could not take over.
        change(lab, "UPDATE tags SET id = id + 2; INSERT INTO tags VALUES (0)")
        loaded = mirror.value("SELECT pg_conf_load_time()")
        primary.sql("CREATE USER newcomer PASSWORD 'secret' IN ROLE pgdiode_readers")
        wait_for(lambda: mirror.value("SELECT pg_conf_load_time()") > loaded, "the mirror to reload")
        assert rows(alice, "FETCH 1 FROM report") == first
    change(lab, "DELETE FROM tags WHERE id = 0")


def test_a_plants_new_setting_does_not_come_between_two_scans(hub, lab, alice):
    define_total(hub)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    with fails("40001", "its settings"), alice.transaction():
        alice.execute(_REPORT)
        assert rows(alice, "FETCH 1 FROM report") == [(40,)]
        primary.configure({"app.kwh_per_pulse": "4"})
        primary.sql("SELECT pg_reload_conf()")
        wait_for(lambda: mirror.value("SHOW app.kwh_per_pulse") == "4", "the mirror to follow")
        alice.execute("FETCH 1 FROM report")
    assert rows(alice, "SELECT total(1)") == [(160,)]
