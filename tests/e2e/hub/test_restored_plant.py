"""A plant is restored to an earlier time, and its mirror is reseeded."""

import time

import psycopg
import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows, wait_until_live
from verdict import promise

from lab import plant, wait_for
from lab.disk import Snapshot

pytestmark = needs_hub

_COUNT = "SELECT count(*) FROM readings"


def write_segments(lab, count):
    for _ in range(count):
        change(lab, "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")


@pytest.fixture
def site(create_plant):
    """A lab whose plant has 200 rows, its hub, and a function that restores the plant to 100 rows."""
    lab = create_plant()
    primary, (mirror,) = lab.historian.primary, lab.historian.mirrors
    primary.sql("CREATE TABLE readings AS SELECT generate_series(1, 100) AS id")

    def restore():
        primary.stop()
        backup.restore()
        plant.start(primary)
        wait_for(lambda: mirror.status().get("cause") == "fork", "the mirror to halt at the fork", 120)
        mirror.run("reseed")
        wait_for(lambda: mirror.status().get("state") == "live", "the reseed", 180)
        wait_until_live(mirror)

    with hub_over({"north": lab}, HUB_SERVERS[-1], allow_stale=True) as hub:
        primary.stop()
        backup = Snapshot(primary)
        plant.start(primary)
        change(lab, "INSERT INTO readings SELECT generate_series(101, 200)")
        yield lab, hub, restore


def test_the_hub_follows_its_tables_from_the_earlier_position(site):
    lab, hub, restore = site
    change(lab, "ALTER TABLE readings ADD note text")
    write_segments(lab, 8)
    hub.reload()
    restore()
    change(lab, "CREATE TABLE fresh ()")
    wait_for(lambda: hub.value("SELECT to_regclass('fresh')"), "the hub to follow")
    assert hub.value("SELECT count(r) FROM readings r") == 100


def test_an_idle_session_outlasts_more_runs_of_the_sender_than_a_mirror_shows(site):
    lab, hub, _ = site
    sender, (mirror,) = lab.historian.sender, lab.historian.mirrors
    with hub.session() as session:
        assert rows(session, _COUNT) == [(200,)]
        seen = mirror.value("SHOW pgdiode.runs").split()[0]
        while seen in mirror.value("SHOW pgdiode.runs").split():
            sender.stop()
            sender.start()
            change(lab, "UPDATE readings SET id = id WHERE id = 1")
        assert rows(session, _COUNT) == [(200,)]


def test_an_open_session_does_not_silently_lose_rows(site):
    lab, hub, restore = site
    with hub.session() as session:
        assert rows(session, _COUNT) == [(200,)]
        restore()
        write_segments(lab, 3)
        try:
            answer = rows(session, _COUNT)
        except psycopg.OperationalError as error:
            answer = error
        promise(answer != [(100,)], f"the session got {answer}")
    wait_for(lambda: "may have lost rows that this session has seen" in hub.log(), "the log to say why")
    assert hub.value(_COUNT) == 100


def test_a_session_outlasts_restarts_of_the_sender_and_moves_to_a_sibling(create_plant):
    lab = create_plant(mirrors=2)
    lab.historian.primary.sql("CREATE TABLE readings (id int)")
    mirrors = {mirror.address(2): mirror for mirror in lab.historian.mirrors}
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub, hub.session() as session:
        assert rows(session, _COUNT) == [(0,)]
        for _ in range(2):
            lab.historian.sender.stop()
            lab.historian.sender.start()
            change(lab, "INSERT INTO readings VALUES (1)")
        mirrors[last_query(session, "mirror")["north"]].stop()
        assert rows(session, _COUNT) == [(2,)]


def test_a_mirror_that_shows_no_history_is_not_trusted(site):
    """The plant hides the setting, so that its mirror answers as one of 0.5.0 does."""
    lab, hub, _ = site
    change(
        lab,
        """ALTER FUNCTION current_setting(text, bool) RENAME TO stock_setting;
        CREATE FUNCTION pg_catalog.current_setting(text, bool) RETURNS text STABLE
          RETURN CASE WHEN $1 <> 'pgdiode.history' THEN stock_setting($1, $2) END""",
    )
    with fails("HV00N", "0.5.0 or older, upgrade it"):
        hub.sql(_COUNT)


def test_a_look_at_the_coverage_does_not_hide_a_restore(site):
    lab, hub, restore = site
    with hub.session() as session:
        assert rows(session, _COUNT) == [(200,)]
        restore()
        wait_for(lambda: hub.value("SELECT state FROM pgdiode.historians") == "live", "the hub to see it")
        time.sleep(1.5)  # For a commit that is surely later than the session's last.
        change(lab, "UPDATE readings SET id = id WHERE id = 1")
        with pytest.raises(psycopg.OperationalError):
            session.execute("TABLE pgdiode.history_coverage")
            session.execute(_COUNT)


def test_a_mirror_at_the_fork_is_not_taken_for_the_freshest(create_plant):
    """It has got further in the abandoned history than its sibling has in the new one."""
    lab = create_plant(mirrors=2)
    primary, (reseeded, halted) = lab.historian.primary, lab.historian.mirrors
    primary.sql("CREATE TABLE breaker AS SELECT 'in the backup' AS state")
    with hub_over({"north": lab}, HUB_SERVERS[-1], allow_stale=True) as hub:
        primary.stop()
        backup = Snapshot(primary)
        plant.start(primary)
        write_segments(lab, 8)
        change(lab, "UPDATE breaker SET state = 'abandoned'")
        primary.stop()
        backup.restore()
        plant.start(primary)
        for mirror in reseeded, halted:
            wait_for(lambda: mirror.status().get("cause") == "fork", "the mirror to halt at the fork", 120)
        reseeded.run("reseed")
        wait_for(lambda: reseeded.status().get("state") == "live", "the reseed", 180)
        primary.sql("UPDATE breaker SET state = 'restored'")
        wait_for(lambda: reseeded.value("TABLE breaker") == "restored", "the new row")
        lab.historian.proxy.cut()
        wait_for(lambda: reseeded.value("SHOW pgdiode.state") != "live", "a stale mirror")

        assert hub.value("SELECT state FROM breaker") == "restored"
        with hub.connect(dbname="north") as route:
            assert rows(route, "TABLE breaker") == [("restored",)]
