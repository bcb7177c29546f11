"""A plant is cloned with its sender and its key. Every node says so, and only an operator picks one."""

import collections
import time
import urllib.request

import psycopg
import pytest
from kits.failovers import asks_for_a_name
from story import assert_mirrored, commit, during, under_load, wait_for_cause, wait_for_row, wait_until_held

from lab import Lab, wait_for
from lab.clock import WrongClock
from lab.historian import Historian
from lab.node import Mirror, Node
from lab.plant import Clone
from lab.tap import Tap


@pytest.fixture
def lab(start_lab) -> Lab:
    started: Lab = start_lab(receivers=2, mirrors=2)
    started.historian.primary.sql("CREATE TABLE whose (plant text)")
    assert_mirrored(started.historian)
    return started


def diverge(h: Historian, clone: Clone) -> None:
    clone.primary.sql("INSERT INTO whose SELECT 'clone' FROM generate_series(1, 5000)")
    h.primary.sql("INSERT INTO whose VALUES ('original')")


def plants_shown(mirror: Mirror) -> str | None:
    """None if it does not answer."""
    try:
        return str(mirror.value("SELECT coalesce(string_agg(DISTINCT plant, ' '), '') FROM whose"))
    except psycopg.OperationalError:
        return None


def wait_for_two_plants(*nodes: Node) -> None:
    def names_both(status):  # A clone that is heard first is a new machine until then.
        return (status["state"], status["cause"]) == ("stale", "two_plants") and "two plants" in status[
            "reason"
        ]

    for node in nodes:
        node.wait_until(names_both, "name two plants", 30)


def name_the_original(h: Historian) -> None:
    run = h.sender.wait_until(lambda status: status["plant"]["streaming"], "stream")["plant"]["run"]
    assert "2 of 2 receivers" in h.receivers[0].run("name-plant", run).stdout


def test_every_node_names_two_plants_and_mirrors_keep_to_theirs(lab):
    h = lab.historian
    with under_load(h):
        with Clone(lab) as clone:
            diverge(h, clone)
            wait_for_two_plants(*h.receivers, *h.mirrors)
            for mirror in h.mirrors:
                wait_for(lambda: "two plants" in mirror.value("SHOW pgdiode.reason"), "SQL to say so")
                with urllib.request.urlopen(f"http://{mirror.address(0)}/metrics") as metrics:
                    assert any(
                        line.startswith(b"pgdiode_two_plants") and line.endswith(b" 1\n") for line in metrics
                    )

            # A sender that restarts names the same life of its primary.
            for node in (h.sender, clone.sender):
                node.kill()
                node.start()
                row = commit(h)
                for mirror in h.mirrors:
                    wait_for_row(mirror, row)
                    assert plants_shown(mirror) == "original"

            refused = h.mirrors[0].run("name-plant", "7", check=False)
            assert refused.returncode == 1 and 'run "7" is not heard to stream' in refused.stderr
            name_the_original(h)
            clone.sender.kill()
            clone.sender.start()
            clone.sender.wait_until(lambda status: status["plant"]["streaming"], "stream")
            ignored = clone.sender.status()["plant"]["run"]
            for node in (*h.receivers, *h.mirrors):
                node.wait_until(
                    lambda status: status["state"] == "live" and ignored in status["plant"]["two_plants"],
                    "be live beside the clone",
                )
    assert "an operator has named the plant" in h.receivers[1].run("logbook").stdout
    assert all("halt" not in mirror.run("logbook").stdout for mirror in h.mirrors)


def test_a_new_machine_with_a_restarted_primary_is_the_plant_only_once_it_is_named(lab):
    h = lab.historian
    h.sender.kill()
    with Clone(lab) as clone:
        diverge(h, clone)
        for node in (*h.receivers, *h.mirrors):
            asks_for_a_name(node, "new machine")
        for _ in during(5):
            assert [plants_shown(mirror) for mirror in h.mirrors] == ["", ""]
    h.sender.start()
    assert_mirrored(h)
    assert [plants_shown(mirror) for mirror in h.mirrors] == ["original", "original"]

    # The plant moves.
    h.sender.stop()
    h.primary.restart()
    h.sender.set_environment(PGDIODE_MACHINE="the replacement")
    h.sender.start()
    h.mirrors[0].run("name-plant", asks_for_a_name(h.mirrors[0], "new machine"))
    assert_mirrored(h)
    h.sender.stop()
    h.primary.restart()
    h.sender.start()
    assert_mirrored(h)


def test_a_mirror_that_was_down_and_an_empty_one_do_not_take_the_clone(lab):
    h = lab.historian
    returning, emptied = h.mirrors
    for mirror in h.mirrors:
        mirror.kill()
    emptied.wipe()
    with Clone(lab) as clone:
        diverge(h, clone)
        clone.sender.wait_until(lambda status: status["plant"]["streaming"], "stream")
        clone.sender.run("resend", "--copy")
        wait_for(
            lambda: clone.sender.status()["plant"]["base_copy"]["run"]
            != h.sender.status()["plant"]["base_copy"]["run"],
            "the clone's copy",
        )
        clone.sender.wait_until(lambda status: not status["plant"]["base_copy"]["owed"], "send its copy")

        emptied.start()
        wait_for_two_plants(emptied)
        for _ in during(3):
            assert "waiting for an operator" in emptied.status()["building"]["doing"]

        for receiver in h.receivers:
            receiver.kill()
        for node in (returning, *h.receivers):
            node.start()
        row = commit(h)
        wait_for_row(returning, row)
        assert plants_shown(returning) == "original"
        wait_for_two_plants(*h.mirrors)
        assert "was built" not in emptied.run("logbook").stdout

        # The clone's copy is the newer, and it goes on sending.
        name_the_original(h)
        wait_for_row(emptied, commit(h))
        assert plants_shown(emptied) == "original"
    assert_mirrored(h)


@pytest.mark.parametrize("fibre", ["whole", "cut"])
def test_a_mirror_that_either_could_continue_waits_until_one_is_named(lab, fibre):
    h = lab.historian
    h.mirrors[1].kill()
    mirror = h.mirrors[0]
    h.sender.stop()
    mirror.kill()
    with Clone(lab) as clone:
        h.sender.start()
        diverge(h, clone)
        wait_for_two_plants(*h.receivers)
        for receiver in h.receivers:
            wait_until_held(h, receiver)
        if fibre == "cut":
            h.proxy.cut()
            for receiver in h.receivers:
                wait_for_cause(receiver, "stale", "silence")
                receiver.kill()
                receiver.start()
        mirror.start()
        wait_for_cause(mirror, "stale", "two_plants" if fibre == "whole" else "silence")
        held = mirror.status()["received_lsn"]
        for _ in during(5):
            assert plants_shown(mirror) in (None, "")
            assert mirror.status()["received_lsn"] == held
    h.proxy.mend()
    wait_for_two_plants(mirror)
    name_the_original(h)
    wait_for_row(mirror, commit(h))
    assert plants_shown(mirror) == "original"


def test_one_mirror_remembers_two_plants_for_receivers_that_lose_their_disks(lab):
    h = lab.historian
    witness, emptied = h.mirrors
    with Clone(lab) as clone:
        diverge(h, clone)
        wait_for_two_plants(witness)
        h.sender.kill()
        for node in (*h.receivers, emptied):
            node.kill()
            node.wipe()
        witness.stop()
        for node in (witness, *h.receivers, emptied):
            node.start()
        clone.sender.run("resend", "--copy")
        for receiver in h.receivers:
            receiver.wait_until(
                lambda status: status["plant"] and status["plant"]["base_copy"]["run"], "hear"
            )
        wait_for_two_plants(*h.receivers, emptied)
        clone.sender.wait_until(lambda status: not status["plant"]["base_copy"]["owed"], "send its copy")
        for _ in during(3):
            assert plants_shown(emptied) is None
    h.sender.start()
    name_the_original(h)
    wait_for_row(emptied, commit(h))
    assert plants_shown(emptied) == "original"


def test_mirrors_that_are_on_the_other_plant_halt_when_the_clone_is_named(lab):
    h = lab.historian
    mirror = h.mirrors[0]
    with Clone(lab) as clone:
        diverge(h, clone)
        wait_for(lambda: plants_shown(mirror) == "original", "the original's row")
        wait_for_two_plants(*h.receivers)
        mirror.run("name-plant", clone.sender.status()["plant"]["run"])
        wait_for_cause(mirror, "halted", "fork")
        clone.sender.run("resend", "--copy")
        mirror.run("reseed")
        wait_for(lambda: plants_shown(mirror) == "clone", "the reseed")


@pytest.mark.parametrize("whose", ["original", "clone"])
def test_a_wrong_clock_does_not_choose_between_them(lab, whose):
    h = lab.historian
    clone = Clone(lab)
    clock = WrongClock(h.sender if whose == "original" else clone.sender)
    clock.set(-120)
    try:
        h.sender.kill()
        h.sender.start()
        row = commit(h)
        for mirror in h.mirrors:
            wait_for_row(mirror, row)
        with clone:
            diverge(h, clone)
            wait_for_two_plants(*h.receivers, *h.mirrors)
            row = commit(h)
            for mirror in h.mirrors:
                wait_for_row(mirror, row)
                assert plants_shown(mirror) == "original"
    finally:
        clock.remove_leftovers()


def test_a_recording_of_another_plant_stops_no_mirror(lab):
    h = lab.historian
    mirror = h.mirrors[0]
    recording: collections.deque[tuple[float, bytes]] = collections.deque()
    with Tap.replacing(h.proxy) as tap:
        # No receiver has seen these packets, so only their age tells against them.
        with Tap(f"{h.sender.host}:0", []) as recorder:
            recorder.passes = lambda packet: recording.append((time.monotonic(), packet))
            clone = Clone(lab)
            clone.sender.configure({"link.to": [recorder.listen]})
            with clone:
                diverge(h, clone)
                clone.sender.wait_until(lambda status: status["plant"]["streaming"], "stream")
                time.sleep(6)
        assert_mirrored(h)

        shift = time.monotonic() - recording[0][0]
        for at, packet in recording:
            time.sleep(max(0, at + shift - time.monotonic()))
            tap.send(packet)
        status = mirror.status()
        assert "is ignored" in status["plant"]["two_plants"] and status["state"] != "stale", status
        h.sender.kill()
        h.sender.start()
        assert_mirrored(h)
        assert plants_shown(mirror) == "original"
        assert "two plants have" not in mirror.log_file.read_text()
