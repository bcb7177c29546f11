"""The corporate side alone can tell whether a mirror is current, and if not, why."""

import time

import pytest
from story import PROMISED, assert_mirrored, commit, during, under_load, wait_for_cause, wait_for_row

from lab import wait_for
from lab.clock import WrongClock

HOUR = 3600


def wait_for_sql_state(mirror, state, timeout=60):
    wait_for(lambda: mirror.value("SHOW pgdiode.state") == state, f"SQL to say {state}", timeout)
    return mirror.value("SHOW pgdiode.reason")


def assert_lag_keeps_time(mirror):
    """It is an upper bound when it is asked for, and not only when the mirror last looked."""
    for _ in range(10):
        first, answered = mirror.status(), time.monotonic()
        time.sleep(0.005)
        asked, second = time.monotonic(), mirror.status()
        if first["current_as_of"] == second["current_as_of"]:
            assert second["lag_seconds"] - first["lag_seconds"] >= asked - answered


@pytest.mark.timed
@pytest.mark.promise(8)
def test_a_cut_fibre_shows_within_3_s_and_heals_by_itself(start_lab):
    h = start_lab(mirrors=2).historian
    assert_mirrored(h)
    with under_load(h), h.mirrors[0].connect() as session:
        h.proxy.cut()
        cut = time.monotonic()
        for mirror in h.mirrors:
            wait_for_cause(mirror, "stale", "silence")
            assert "fibre" in wait_for_sql_state(mirror, "stale")
        assert session.execute("SHOW pgdiode.state").fetchone() == ("stale",)
        noticed = time.monotonic() - cut
        print(f"stale after {noticed:.2f} s")
        assert noticed < PROMISED
        assert h.mirrors[0].status()["lag_seconds"] >= noticed
        assert_lag_keeps_time(h.mirrors[0])
        for receiver in h.receivers:
            wait_for_cause(receiver, "stale", "silence")
        h.proxy.mend()
        for mirror in h.mirrors:
            wait_for_sql_state(mirror, "live")


def test_a_stopped_primary_is_not_taken_for_a_cut_fibre(start_lab):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    row = commit(h)
    h.primary.stop()
    wait_for_row(mirror, row)
    wait_for_cause(mirror, "stale", "plant_down")
    assert "no WAL from the primary" in wait_for_sql_state(mirror, "stale")
    h.primary.start()
    h.primary.wait_until_ready()
    assert_mirrored(h)


def test_a_frozen_primary_is_not_taken_for_an_idle_one(start_lab):
    h = start_lab(receivers=1).historian
    assert_mirrored(h)
    h.primary.pause()
    wait_for_cause(h.mirrors[0], "stale", "plant_down")
    h.primary.resume()
    assert_mirrored(h)


def test_paused_replay_is_named_and_ends_by_itself(start_lab):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    assert_mirrored(h)
    # Only the superuser can do it, through the standby's private socket. A socket's path must be short.
    (mirror.site.home / "socket").symlink_to(mirror.home / "data/db-1/pgdata/pgdiode")
    port = mirror.config()["postgres.listen"].rpartition(":")[2]
    psql = [h.primary.bin_dir / "psql", f"host=/proc/self/cwd/socket port={port} user=postgres"]
    mirror.site.run([*psql, "-c", "SELECT pg_wal_replay_pause()"])
    row = commit(h)
    wait_for_cause(mirror, "halted", "replay")
    assert "replay was paused" in wait_for_sql_state(mirror, "halted")
    wait_for_row(mirror, row)
    assert_mirrored(h)


@pytest.mark.timed
def test_an_idle_plant_shows_no_lag(start_lab, size):
    h = start_lab().historian
    (mirror,) = h.mirrors
    assert_mirrored(h)
    worst = 0
    with mirror.connect() as session:
        wait_for_sql_state(mirror, "live")
        for _ in during(size(10, 600)):
            status = mirror.status()
            assert status["state"] == "live", status
            assert session.execute("SHOW pgdiode.state").fetchone() == ("live",)
            worst = max(worst, status["lag_seconds"])
    print(f"worst lag {worst:.2f} s")
    assert worst < PROMISED


@pytest.fixture
def plant_with_clock(create_lab):
    """A lab that is yet to start, and the clock of its primary and its sender."""
    lab = create_lab(receivers=1)
    clock = WrongClock(lab.historian.primary, lab.historian.sender)
    lab.historian.primary.restart()
    yield lab, clock
    clock.remove_leftovers()


def assert_flows_but_is_not_fresh(h, direction):
    (mirror,) = h.mirrors
    mirror.wait_until(
        lambda status: status["cause"] == "clock" and direction in status["reason"], "blame the clock"
    )
    for _ in range(3):
        wait_for_row(mirror, commit(h))
    for _ in during(1):
        assert mirror.status()["state"] == "stale"
    assert "clock" in wait_for_sql_state(mirror, "stale")
    lag = mirror.status()["lag_seconds"]
    assert lag is None or lag >= 1


@pytest.mark.parametrize("hours, direction", [(5, "ahead"), (-5, "behind")])
def test_a_plant_whose_clock_is_hours_off_is_mirrored_but_never_called_fresh(
    plant_with_clock, hours, direction
):
    lab, clock = plant_with_clock
    h = lab.historian
    clock.set(hours * HOUR)
    lab.start()
    # Its beacons could be a recording, so they cannot vouch for a new mirror.
    assert "accept-clock" in wait_for_cause(h.mirrors[0], "stale", "clock")["reason"]
    for _ in during(3):
        assert not h.mirrors[0].answers()
    h.receivers[0].run("accept-clock")
    lab.wait_until_ready()
    h.receivers[0].run("accept-clock", "--withdraw")
    assert_flows_but_is_not_fresh(h, direction)
    clock.set(0)
    assert_mirrored(h)

    # Frames from the wrong time are still in the spools.
    for node in (h.sender, h.mirrors[0]):
        node.kill()
        node.start()
    assert_mirrored(h)


def test_a_clock_that_jumps_under_load_stops_no_data(plant_with_clock):
    lab, clock = plant_with_clock
    h = lab.historian
    lab.start()
    lab.wait_until_ready()
    with under_load(h):
        for hours, direction in ((3, "ahead"), (-3, "behind")):
            clock.set(hours * HOUR)
            assert_flows_but_is_not_fresh(h, direction)
            h.sender.kill()
            h.sender.start()
            wait_for_row(h.mirrors[0], commit(h))
        clock.set(0)
