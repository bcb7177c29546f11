"""No disk is a witness to how much a mirror has shown. The plant is, and so is memory."""

import pytest
from story import commit, during, newest_row, wait_for_row

from lab import wait_for
from lab.disk import Snapshot


@pytest.fixture
def site(start_lab):
    """The mirror shows row 2, the fibre is cut, and there are snapshots from when it showed row 1."""
    h = start_lab(commit).historian
    (mirror,) = h.mirrors
    mirror.wait_for_state("live")
    for _ in during(2):  # The receivers save what they know of it once a second.
        assert newest_row(mirror) == 1
    mirror.stop()
    snapshots = {node.name: Snapshot(node) for node in (mirror, *h.receivers)}
    mirror.start()
    wait_for_row(mirror, commit(h))
    h.proxy.cut()
    mirror.wait_for_state("stale")
    return h, snapshots


@pytest.mark.parametrize("going_down", ["kill", "reboot"])
@pytest.mark.promise(6)
def test_a_whole_site_of_old_snapshots_stays_closed_while_the_fibre_is_cut(site, going_down):
    h, snapshots = site
    (mirror,) = h.mirrors
    getattr(mirror, going_down)()
    for receiver in h.receivers:
        receiver.kill()
    for node in (*h.receivers, mirror):
        snapshots[node.name].restore()
        node.start()
    mirror.wait_until(lambda status: status["receivers_answering"] == 3 and status["received_lsn"], "start")
    for _ in during(6):
        assert newest_row(mirror) is None
    why = "has shown readers WAL up to" if going_down == "kill" else "until it hears the plant"
    assert why in mirror.status()["closed_because"]
    h.proxy.mend()
    assert wait_for(lambda: newest_row(mirror), "the mirror to open", timeout=180) == 2


@pytest.mark.parametrize("disk", ["same", "old"])
def test_in_silence_its_receivers_let_it_reopen_after_a_reboot(site, disk):
    h, snapshots = site
    (mirror,) = h.mirrors
    for _ in range(2):
        mirror.reboot()
        if disk == "old" and mirror.name in snapshots:
            snapshots.pop(mirror.name).restore()
        mirror.start()
        assert wait_for(lambda: newest_row(mirror), "the mirror to open") == 2
        mirror.wait_for_state("stale")


@pytest.mark.parametrize("kill", ["kill", "kill_alone"])
def test_in_silence_its_machines_memory_lets_it_reopen_with_no_receiver(site, kill):
    h, _ = site
    (mirror,) = h.mirrors
    getattr(mirror, kill)()
    for node in h.receivers:
        node.kill()
    mirror.start()
    assert wait_for(lambda: newest_row(mirror), "the mirror to open") == 2
