"""Nodes die, freeze, and come back with old or empty disks, while the plant writes."""

import random
import time

import psycopg
import pytest
from story import (
    PROMISED,
    commit,
    during,
    first,
    let_run,
    newest_row,
    under_load,
    wait_for_copy,
    wait_for_row,
    write,
)

from lab import report, wait_for
from lab.disk import Snapshot

pytestmark = pytest.mark.real_disk

ROLES = ["sender", "receiver", "mirror"]
KILLS = [*((role, "kill") for role in ROLES), ("mirror", "kill_alone")]


@pytest.mark.parametrize("receivers", [1, 3])
@pytest.mark.promise(4)
def test_each_node_resumes_after_kill_9(start_lab, receivers):
    h = start_lab(receivers=receivers).historian
    copy = wait_for_copy(h)
    with under_load(h) as load:
        for role, kill in KILLS:
            node = first(h, role)
            getattr(node, kill)()
            let_run(load, 2)
            node.start()
            wait_for_row(h.mirrors[0], commit(h))
            node.wait_for_state("live")
    assert wait_for_copy(h) == copy
    assert h.mirrors[0].log().count("built a database") == 1


@pytest.mark.parametrize("role, kill", KILLS)
def test_a_crash_loop_leaves_no_gap(start_lab, role, kill, size):
    h = start_lab(receivers=1).historian
    node, draw = first(h, role), random.Random(1)
    with under_load(h):
        for _ in range(size(20, 200)):
            getattr(node, kill)()
            node.start()
            time.sleep(draw.uniform(0, 0.7))


@pytest.mark.parametrize("role", ROLES)
def test_a_node_returns_with_an_empty_disk(start_lab, role):
    h = start_lab(receivers=1).historian
    node = first(h, role)
    with under_load(h) as load:
        node.kill()
        node.wipe()
        let_run(load)
        node.start()


@pytest.mark.parametrize("role", ROLES)
def test_a_node_returns_with_an_old_disk(start_lab, role):
    h = start_lab(receivers=1).historian
    node = first(h, role)
    wait_for_copy(h)
    with under_load(h) as load:
        snapshot, taken_at = Snapshot(node), h.primary.lsn()

        def recycled():
            h.primary.sql("SELECT pg_switch_wal()")
            let_run(load)
            h.primary.sql("CHECKPOINT")
            return h.primary.value("SELECT min(name) > pg_walfile_name(%s) FROM pg_ls_waldir()", taken_at)

        wait_for(recycled, "the plant to recycle the WAL of that time", timeout=120)
        node.kill()
        snapshot.restore()
        node.start()


def test_a_receiver_with_no_fibre_feeds_a_mirror_from_its_peer(create_lab):
    lab = create_lab(receivers=2, config={"h1-receiver-2": {"link.listen": None}})
    h = lab.historian
    dark, (mirror,) = h.receivers[1], h.mirrors
    mirror.configure({"channel.receivers": [dark.config()["channel.listen"]]})
    lab.start()
    lab.wait_until_ready()
    with under_load(h) as load:
        dark.kill()
        dark.wipe()
        dark.start()
        let_run(load)
    status = dark.wait_until(lambda status: status["spool"]["can_seed"], "hold the base copy again")
    assert status["link"]["packets"] == 0 and status["repair"]["frames_from_peers"] > 0


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.timed
def test_losing_two_of_three_receivers_costs_no_wait(start_lab, fault, size):
    h = start_lab(buffers_mb=size(64, 1024)).historian
    h.mirrors[0].wait_for_state("live")
    with under_load(h, wal_mb_s=size(2, 50)) as load:
        since = time.monotonic()
        for receiver in h.receivers[:2]:
            getattr(receiver, fault)()
        let_run(load, size(8, 60))
    lag_ms = report.percentiles_ms(load.record.lags(h.mirrors[0].name, since))
    print(lag_ms)
    assert lag_ms["p99"] < PROMISED * 1000


@pytest.fixture
def closed_mirror(start_lab):
    """A mirror that showed row 2 has rebooted with a disk from before that, and can hear nobody."""
    h = start_lab(commit).historian
    (mirror,) = h.mirrors
    mirror.wait_for_state("live")
    mirror.stop()
    snapshot = Snapshot(mirror)
    mirror.start()
    wait_for_row(mirror, commit(h))
    h.proxy.cut()
    for node in (mirror, *h.receivers):
        node.stop()
    mirror.reboot()
    snapshot.restore()
    mirror.start()
    status = mirror.wait_until(
        lambda status: "cannot tell" in status["closed_because"], "say why it is closed"
    )
    assert not status["open"]
    assert h.receivers[0].config()["channel.listen"] in status["closed_because"]
    for _ in during(3):
        assert newest_row(mirror) is None
    return h


def test_a_mirror_stays_closed_until_it_has_all_that_it_showed(closed_mirror):
    h = closed_mirror
    (mirror,) = h.mirrors
    with pytest.raises(psycopg.OperationalError):
        mirror.connect()
    for receiver in h.receivers:
        receiver.start()
    # They have restarted too, so for all that anybody knows their disks are as old as the mirror's.
    mirror.wait_until(
        lambda status: "has not been running" in status["closed_because"], "doubt its receivers"
    )
    for _ in during(3):
        assert newest_row(mirror) is None
    h.proxy.mend()
    assert wait_for(lambda: newest_row(mirror), "the mirror to open") == 2


def test_receivers_with_empty_disks_do_not_let_a_mirror_go_back(closed_mirror):
    h = closed_mirror
    (mirror,) = h.mirrors
    for receiver in h.receivers[:2]:
        receiver.wipe()
        receiver.start()
    for _ in during(3):
        assert newest_row(mirror) is None
    h.proxy.mend()
    assert wait_for(lambda: newest_row(mirror), "the mirror to open", timeout=180) == 2


def test_an_operator_can_open_a_closed_mirror(closed_mirror):
    (mirror,) = closed_mirror.mirrors
    assert "may be older" in mirror.run("open").stdout
    assert wait_for(lambda: newest_row(mirror), "the mirror to open") == 1
    assert mirror.value("SHOW pgdiode.state") == "stale"


def test_an_empty_mirror_builds_from_a_receiver_while_the_fibre_is_cut(start_lab):
    h = start_lab(commit).historian
    (mirror,) = h.mirrors
    row = commit(h)
    wait_for_row(mirror, row)
    h.proxy.cut()
    mirror.kill()
    mirror.wipe()
    mirror.start()
    assert wait_for(lambda: newest_row(mirror), "the mirror to open") == row
    assert mirror.log().count("built a database from base copy") == 2


def test_an_empty_mirror_builds_from_a_sibling_when_no_receiver_has_a_copy(start_lab):
    h = start_lab(receivers=1, mirrors=2, spool_mb=64).historian
    copy = wait_for_copy(h)
    for _ in range(8):
        row = write(h, 12)
        for mirror in h.mirrors:
            wait_for_row(mirror, row)
    status = h.receivers[0].wait_until(lambda status: "base copy" in status["trouble"], "miss its copy")
    assert not status["spool"]["can_seed"] and "raise spool.quota_mb" in status["trouble"]
    mirror = h.mirrors[1]
    with under_load(h, wal_mb_s=0.5):
        mirror.kill()
        mirror.wipe()
        mirror.start()
    assert "built a database from sibling" in mirror.log()
    assert wait_for_copy(h) == copy
