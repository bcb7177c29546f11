"""Mirrors show the commits that the plant has confirmed: none before that, and all of them while live."""

import contextlib
import time

import psycopg
import pytest
from plant_tools import (
    PATIENCE,
    Reader,
    Spare,
    Writer,
    assert_mirrored,
    copy_run,
    wait_for_answer,
    wait_for_trouble,
)

from lab import wait_for
from lab.plant import fail_over, start

LIVE_LIMIT_S = 3
AWAY = "synchronous standby does not confirm"


def start_with_synchronous_standby(create_lab):
    lab = create_lab()
    spare = Spare(lab, 1)
    spare.follow()
    spare.become_synchronous()
    lab.start()
    lab.wait_until_ready()
    return lab.historian, spare


@contextlib.contextmanager
def waiting_commit(primary):
    """Its WAL is flushed, and it waits for the standby."""
    with contextlib.closing(primary.connect()) as connection:
        connection.pgconn.send_query(
            b"INSERT INTO ticks (era) SELECT 'unconfirmed' FROM generate_series(1, 100)"
        )
        query = "SELECT wait_event = 'SyncRep' FROM pg_stat_activity WHERE pid = %s"
        wait_for(lambda: primary.value(query, connection.info.backend_pid), "the commit to wait", PATIENCE)
        yield


def test_a_failover_to_a_synchronous_standby_that_was_cut_off_is_no_fork(create_lab):
    h, spare = start_with_synchronous_standby(create_lab)
    mirror, first_copy = h.mirrors[0], copy_run(h)
    with Writer(h) as writer, Reader(mirror) as reader:
        writer.goes_on(50)
        spare.kill()
        with waiting_commit(h.primary):
            wait_for(
                lambda: "unconfirmed" in reader.eras or AWAY in mirror.value("SHOW pgdiode.reason"),
                "the mirror to say why it stands still",
                PATIENCE,
            )
            assert reader.eras == {"old"}
            assert mirror.value("SHOW pgdiode.state") == "stale"
            h.primary.kill()
        spare.promote()
        writer.goes_on()
    assert_mirrored(h)
    assert reader.eras == {"old"} and "halted" not in reader.states
    assert copy_run(h) == first_copy and "last_break" not in h.sender.status()


def test_a_deposed_primary_that_boots_again_and_confirms_nothing_is_no_fork(create_lab):
    h, spare = start_with_synchronous_standby(create_lab)
    mirror, first_copy, deposed = h.mirrors[0], copy_run(h), h.primary
    fail_over(h, spare, crash=True)
    h.primary.sql("INSERT INTO ticks DEFAULT VALUES")
    assert_mirrored(h)
    start(deposed)
    h.sender.stop()
    h.sender.start()
    h.primary.sql("INSERT INTO ticks DEFAULT VALUES")
    assert_mirrored(h)
    h.primary.stop()
    wait_for_trouble(h.sender, AWAY)
    start(h.primary)
    h.primary.sql("INSERT INTO ticks DEFAULT VALUES")
    assert_mirrored(h)
    assert "halted" not in mirror.log()
    assert copy_run(h) == first_copy and "last_break" not in h.sender.status()


def test_no_base_copy_and_no_restart_gets_past_a_synchronous_standby_that_is_away(create_lab):
    h, spare = start_with_synchronous_standby(create_lab)
    mirror, first_copy = h.mirrors[0], copy_run(h)
    spare.stop()
    with Reader(mirror) as reader, waiting_commit(h.primary):
        h.sender.run("resend", "--copy")
        # From here on the plant itself shows those rows, though a failover would still lose them.
        h.primary.restart(crash=True)
        h.sender.kill()
        h.sender.start()
        wait_for(
            lambda: reader.eras or AWAY in h.sender.status().get("reason", ""), "the sender to wait", PATIENCE
        )
        assert not reader.eras
        wait_for_trouble(mirror, AWAY)
        assert h.sender.status()["plant"]["base_copy"]["owed"]
        assert not reader.eras
    spare.start()
    wait_for_answer(mirror, "SELECT count(*) FROM ticks", 100)
    assert copy_run(h) != first_copy
    assert_mirrored(h)


@pytest.mark.timed
def test_a_plant_that_does_not_wait_for_its_disk_has_live_mirrors_that_are_not_old(start_lab):
    h = start_lab(primary_settings={"synchronous_commit": "off", "wal_writer_delay": "10s"}).historian
    mirror = h.mirrors[0]
    copy_run(h)
    returned = []
    seen_live = 0
    began = time.monotonic()
    with h.primary.connect() as plant, mirror.connect() as reader:
        while seen_live < 100 or time.monotonic() - began < 12:
            assert time.monotonic() - began < PATIENCE, "the mirror is hardly ever live"
            plant.execute("INSERT INTO ticks (era) VALUES ('old')")
            returned.append(time.monotonic())
            time.sleep(0.1)
            asked = time.monotonic()
            query = "SELECT count(*), current_setting('pgdiode.state') FROM ticks"
            rows, state = reader.execute(query).fetchone()
            if state == "live":
                seen_live += 1
                assert rows == len(returned) or asked - returned[rows] < LIVE_LIMIT_S


def test_the_stream_resumes_while_the_plants_connections_are_used_up(start_lab):
    h = start_lab(primary_settings={"max_connections": 12, "synchronous_commit": "off"}).historian
    mirror = h.mirrors[0]
    copy_run(h)
    ours = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'pgdiode' AND backend_type = %s"
    with h.primary.connect() as plant, contextlib.ExitStack() as crowd:
        h.sender.stop()
        wait_for(lambda: plant.execute(ours, ["client backend"]).fetchone() == (0,), "the sender to leave")
        with contextlib.suppress(psycopg.OperationalError):
            while True:
                crowd.enter_context(h.primary.connect())
        mirror.wait_for_state("stale", timeout=PATIENCE)
        plant.execute("INSERT INTO ticks (era) VALUES ('crowded')")
        h.sender.start()
        wait_for_answer(mirror, "SELECT count(*) FROM ticks", 1)
        mirror.wait_for_state("live", timeout=PATIENCE)
        # The heartbeat goes on too.
        now = plant.execute("SELECT now()").fetchone()[0]
        wait_for(
            lambda: mirror.value("SELECT pg_last_xact_replay_timestamp()") > now, "a heartbeat", PATIENCE
        )
        assert plant.execute(ours, ["client backend"]).fetchone() == (0,)

        crowd.close()
        wait_for(lambda: plant.execute(ours, ["walsender"]).fetchone() == (1,), "walsenders to be given back")
    assert_mirrored(h)
