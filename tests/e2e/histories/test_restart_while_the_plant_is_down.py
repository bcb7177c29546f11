"""A mirror that is restarted after the plant has shut down still knows how fresh its data is."""

import contextlib

import psycopg
import pytest
from story import commit, during, newest_row, wait_for_cause, wait_for_row
from verdict import promise

from lab import wait_for
from lab.front import Balancer, wait_to_reach

PATIENCE = 60
DATA_FROM = "SELECT pg_last_xact_replay_timestamp()"


def shut_the_plant_down(historian, mirror):
    """Returns once the mirror has replayed the shutdown checkpoint."""
    historian.primary.stop()
    wait_for_cause(mirror, "stale", "plant_down")
    for _ in during(2):
        pass
    mirror.wait_until(lambda status: status["replayed_lsn"] == status["received_lsn"], "replay all")


def restart(mirror):
    mirror.stop()
    mirror.start()
    mirror.wait_until(lambda status: status["open"] and status["state"] == "stale", "open", PATIENCE)


def test_a_restarted_mirror_tells_the_age_of_its_data(start_lab):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    shut_the_plant_down(h, mirror)
    before = mirror.value(DATA_FROM)
    assert before
    restart(mirror)
    after = mirror.value(DATA_FROM)
    promise(after == before, f"its data was from {before}, and after the restart it is from {after}")


def test_a_mirror_that_has_lost_its_note_tells_the_age_of_its_data(start_lab):
    """As one that was built from a sibling meanwhile, it knows of no commit."""
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    written = h.primary.value("SELECT date_trunc('second', now())")
    shut_the_plant_down(h, mirror)
    down = mirror.value("SELECT now()")
    mirror.stop()
    (note,) = mirror.home.rglob("last-commit")
    note.unlink()
    restart(mirror)
    told = mirror.value(DATA_FROM)
    promise(told and written <= told <= down, f"its data is from {told}, and the plant stopped at {written}")

    h.primary.start()
    mirror.wait_for_state("live")
    wait_for_row(mirror, commit(h))
    assert mirror.value(DATA_FROM) > down


@pytest.mark.parametrize("restarted", [True, False])
def test_the_ordinary_port_leads_to_the_freshest_mirror(create_lab, restarted):
    lab = create_lab(receivers=2, mirrors=2)
    h = lab.historian
    fresh, behind = h.mirrors
    behind.configure({"channel.receivers": behind.config()["channel.receivers"][1:]})
    lab.start()
    lab.wait_until_ready()
    wait_for_row(behind, commit(h))
    with Balancer(h) as ports:
        wait_to_reach(ports.ordinary, fresh, behind)
        h.receivers[1].stop()
        h.sender.stop()
        h.sender.start()
        wait_for(lambda: behind.status()["lag_seconds"] > 10, "one mirror to fall behind", PATIENCE)
        row = commit(h)
        wait_for_row(fresh, row)
        shut_the_plant_down(h, fresh)
        wait_to_reach(ports.ordinary, fresh)
        if restarted:
            restart(fresh)
        for _ in during(3):  # For the balancer's checks.
            pass

        shown = []
        for _ in during(3):
            with contextlib.suppress(psycopg.OperationalError):
                shown.append(newest_row(ports.ordinary))
        assert newest_row(fresh) == row
        promise(set(shown) == {row}, f"a mirror has row {row}, and new sessions got {set(shown)}")
