"""A first copy outlives the restart of any node, and a reseed can be refused or cancelled."""

import pytest
from kits.copies import MEGABYTES, slow_first_copy
from story import assert_mirrored, commit, under_load, wait_for_copy

from lab import compare, copies, wait_for
from lab.disk import BadDisk


@pytest.mark.parametrize("checksums", [True, False])
def test_a_copy_goes_on_after_the_sender_and_the_primary_have_crashed(create_lab, checksums):
    h = slow_first_copy(create_lab, checksums=checksums)
    (mirror,) = h.mirrors
    copies.interrupt(h, "sender", 0.6)
    h.primary.sql("UPDATE history SET value = -1 WHERE n % 5000 = 0")
    h.sender.wait_until(lambda status: copies.copy_of(status).get("bytes", 0) > 20e6, "get further")
    h.primary.restart(crash=True)
    h.primary.sql("DELETE FROM history WHERE n % 7000 = 0")
    assert_mirrored(h)
    assert h.sender.log().count("goes on in another pass") >= 2
    assert compare.corruption(mirror) == []

    # The receiver has kept every pass.
    mirror.stop()
    mirror.wipe()
    mirror.start()
    assert_mirrored(h)
    assert h.receivers[0].status()["spool"]["can_seed"]


def test_a_mirror_keeps_what_it_has_built_of_a_copy_that_no_spool_holds(create_lab):
    h = slow_first_copy(
        create_lab,
        {"receiver": {"spool.quota_mb": 32, "spool.borrow_percent": 0}},
        MEGABYTES + 40,
        spool_mb=64,
    )
    (mirror,) = h.mirrors
    mirror.wait_until(lambda status: status.get("building", {}).get("bytes", 0) > 115e6, "have most of it")
    mirror.kill()
    mirror.start()
    assert_mirrored(h)
    assert "MB are here already" in mirror.log()
    assert h.sender.log().count("sending base copy") == 1
    assert not h.receivers[0].status()["spool"]["can_seed"]


def test_one_command_moves_all_mirrors_on_from_a_gap_and_no_others(start_lab):
    h = start_lab(commit, receivers=1, mirrors=2, config={"sender": {"copy.patch_from_mb": 0}}).historian
    wait_for_copy(h)
    assert h.mirrors[0].run("reseed", "--all").stdout.count("stays as it is") == 2
    copies.stop_shipping(h)
    commit(h)
    copies.open_gap(h)
    assert h.mirrors[0].run("reseed", "--all").stdout.count("will move on") == 2
    assert_mirrored(h)
    for mirror in h.mirrors:
        assert "patches the database in place" in mirror.run("logbook").stdout


def test_a_reseed_waits_for_room(create_lab):
    lab = create_lab(receivers=1)
    h = lab.historian
    (mirror,) = h.mirrors
    disk = BadDisk(mirror)
    lab.start()
    assert_mirrored(h)
    with disk.suffering("small", then=lambda: mirror.run("reseed")):
        mirror.wait_until(lambda status: "beside the old one" in status["trouble"], "refuse to build")
        assert mirror.status()["open"] and not (mirror.data_dir / "building").exists()
    wait_for(lambda: "replaces the old one" in mirror.log(), "the reseed to go ahead")
    assert_mirrored(h)


def test_a_reseed_can_be_cancelled(start_lab):
    config = {"sender": {"copy.max_mb_per_s": 2}}
    h = start_lab(commit, receivers=1).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    wait_for_copy(h)
    for node in (h.sender, receiver):
        node.stop()
    h.sender.configure(config["sender"])
    # Either would still have the first copy, from which a build ends before it can be cancelled.
    for node in (receiver, h.sender):
        node.wipe()
        node.start()
        node.wait_for_state()
    h.sender.run("resend", "--copy")
    with under_load(h):
        mirror.run("reseed")
        # For a moment, the status still has the figures with which the first build finished.
        mirror.wait_until(
            lambda status: status["building"]["doing"].startswith("building") and status["building"]["bytes"],
            "begin to build",
        )
        mirror.run("reseed", "--cancel")
        mirror.wait_until(lambda status: not status.get("building"), "give that up")
    assert [path.name for path in mirror.data_dir.glob("db-*")] == ["db-1"]
    assert not (mirror.data_dir / "building").exists()
    assert mirror.log().count("built a database") == 1
