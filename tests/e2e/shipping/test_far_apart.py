"""Nodes that are far from each other."""

from concurrent.futures import ThreadPoolExecutor

from files_tools import settle
from kits.clients import one_is_open
from small_labs import FOR_COPIES, FOR_LINK, FOR_READERS, bring_up
from steps import serving
from story import commit, wait_for_copy, wait_until_held, write

from lab import wait_for
from lab.far_line import FarLine


def test_wal_crosses_each_line_once_and_outlives_a_frozen_receiver(new_lab, cleanup):
    """One line leads to a mirror, and another to a receiver with no fibre."""
    lab = new_lab(FOR_LINK, receivers=4, mirrors=2)
    h = lab.historian
    *first_site, dark = h.receivers
    addresses = [receiver.address(1) for receiver in first_site]
    lines = [cleanup.enter_context(FarLine(addresses, 200)) for _ in range(2)]
    h.mirrors[0].configure({"channel.receivers": list(lines[0].ways.values())})
    h.mirrors[1].configure({"channel.receivers": [dark.address(1)]})
    dark.configure({"link.listen": None, "channel.peers": list(lines[1].ways.values())})
    bring_up(lab)
    wait_for_copy(h)

    before = [line.carried for line in lines]
    for _ in range(8):
        write(h, 1)
        h.sync()
    for line, carried in zip(lines, before):
        assert 8e6 < line.carried - carried < 16e6

    # Whichever leads is frozen in some round, with its connections open.
    for frozen in first_site:
        frozen.pause()
        write(h, 1)
        h.sync()
        frozen.resume()


def test_a_receiver_follows_the_log_of_a_peer_that_cannot_give_it_a_copy(new_lab):
    lab = new_lab(FOR_LINK, receivers=2, mirrors=0)
    h = lab.historian
    peer, dark = h.receivers
    dark.configure({"link.listen": None})
    bring_up(lab)
    copy = wait_for_copy(h)
    wait_for(lambda: peer.status()["spool"]["can_seed"], "the copy to arrive")
    dark.stop()
    dark.wipe()
    for segment in peer.data_dir.glob(f"spool/{copy}-*"):
        segment.chmod(0)
    dark.start()
    dark.wait_until(lambda status: "Permission denied" in status["trouble"], "be refused the copy")
    commit(h)
    wait_until_held(h, dark)


def test_siblings_that_are_far_apart_take_turns(new_lab, cleanup):
    lab = new_lab(FOR_READERS, mirrors=2)
    mirrors = lab.historian.mirrors
    line = cleanup.enter_context(FarLine([mirror.address(1) for mirror in mirrors], 400))
    for mirror in mirrors:
        mirror.configure({"channel.siblings": [line.ways[a] for a in mirror.config()["channel.siblings"]]})
    bring_up(lab)
    with ThreadPoolExecutor() as pool:
        orders = [pool.submit(mirror.run, "restart", check=False) for mirror in mirrors]
        waiting = list(mirrors)

        def both_have_restarted():
            assert one_is_open(mirrors)
            for mirror in [each for each in waiting if not each.running]:
                mirror.start()
                waiting.remove(mirror)
            return not waiting

        # Two that cannot hear each other wait for three minutes.
        wait_for(both_have_restarted, "both to restart", 150)
    assert all(order.result() for order in orders)


def test_a_far_sibling_does_not_hold_up_a_rebuild_between_near_ones(new_lab, cleanup):
    lab = new_lab(FOR_COPIES, mirrors=3, spool_mb=32)
    h = lab.historian
    source, empty, far = h.mirrors
    line = cleanup.enter_context(FarLine([far.address(1)], 400))
    source.configure({"channel.siblings": [empty.address(1), line.ways[far.address(1)]]})
    empty.configure({"channel.siblings": [source.address(1)]})
    bring_up(lab)
    while h.receivers[0].status()["spool"]["can_seed"]:
        write(h, 4)
        h.sync()
    settle(h)
    empty.stop()
    empty.wipe()
    carried = line.carried
    empty.start()
    # One round trip for each of a thousand files would take over six minutes.
    wait_for(lambda: serving(empty), "the rebuild", 150)
    assert "from sibling" in empty.log() and line.carried - carried > 100_000
