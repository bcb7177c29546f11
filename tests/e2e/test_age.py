"""A mirror never says that its data is younger than it is, whatever the link and the clocks do."""

import time
from collections.abc import Callable, Iterator

import pytest
from story import PROMISED, assert_mirrored, commit, during, newest_row, under_load, wait_for_cause

from lab import Lab, wait_for
from lab.clock import WrongClock
from lab.historian import Historian
from lab.node import Node


def assert_honest(h: Historian, seconds: float) -> None:
    """Commits for so long, and holds what the mirror says of its age against the rows that it lacks."""
    mirror = h.mirrors[0]
    returned: dict[int, float] = {}
    for _ in during(seconds):
        returned[commit(h)] = time.monotonic()
        asked = time.monotonic()
        status, in_sql = mirror.status(), mirror.value("SHOW pgdiode.state")
        shown = newest_row(mirror)
        age = asked - min((at for row, at in returned.items() if row > shown), default=asked)
        assert status["lag_seconds"] is None or status["lag_seconds"] >= age, status
        assert age < PROMISED or "live" not in (status["state"], in_sql), status


def restart(*nodes: Node, emptied: bool = False) -> None:
    for node in nodes:
        node.kill()
        if emptied:
            node.wipe()
    for node in nodes:
        node.start()


def wait_for_offset(node: Node, seconds: float) -> None:
    node.wait_until(
        lambda status: status["plant"]
        and status["plant"]["clock_offset_seconds"] == pytest.approx(seconds, abs=0.3),
        f"know of an offset of {seconds} s",
    )


@pytest.fixture
def start_with_clock(create_lab: Callable[..., Lab]) -> Iterator[Callable[..., tuple[Historian, WrongClock]]]:
    """Starts a lab whose plant is `ahead` by so many seconds. Its mirrors need not open."""
    clocks = []

    def start(ahead: int, **options: object) -> tuple[Historian, WrongClock]:
        lab = create_lab(**options)
        clocks.append(WrongClock(lab.historian.primary, lab.historian.sender))
        clocks[-1].set(ahead)
        lab.historian.primary.restart()
        lab.start()
        return lab.historian, clocks[-1]

    yield start
    for clock in clocks:
        clock.remove_leftovers()


def test_a_delay_is_never_taken_for_skew(start_lab, size):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    assert_mirrored(h)
    with under_load(h):
        h.proxy.delay(4.5)
        assert_honest(h, size(25, 300))
        assert "holding packets up" in wait_for_cause(mirror, "stale", "clock")["reason"]
        mirror.wait_until(lambda status: 4.5 <= status["lag_seconds"] < 10, "give its real lag")
        h.proxy.delay(0)
        mirror.wait_for_state("live")


def test_nodes_that_start_behind_a_delay_count_it(start_lab):
    h = start_lab(receivers=1).historian
    assert_mirrored(h)
    h.proxy.delay(4.5)
    restart(*h.receivers, *h.mirrors)
    row = commit(h)
    wait_for(lambda: (newest_row(h.mirrors[0]) or 0) >= row, "the mirror to open")
    assert_honest(h, 6)


def test_a_queue_that_fills_slowly_counts_as_age(start_lab, size):
    h = start_lab(receivers=1).historian
    assert_mirrored(h)
    steps = size(12, 80)
    for step in range(1, steps + 1):
        h.proxy.delay(4 * step / steps)
        assert_honest(h, 2)
    wait_for_cause(h.mirrors[0], "stale", "clock")


def test_a_clock_that_is_ahead_hides_no_delay(start_with_clock):
    h, clock = start_with_clock(0, receivers=1)
    (receiver,), (mirror,) = h.receivers, h.mirrors
    assert_mirrored(h)
    clock.set(4)
    mirror.wait_until(lambda status: status["plant"]["clock_skew_seconds"] > 3.8, "hear the plant's clock")
    h.proxy.delay(4)
    assert_honest(h, 6)
    restart(receiver, mirror)
    row = commit(h)
    wait_for(lambda: (newest_row(mirror) or 0) >= row, "the mirror to open")
    assert_honest(h, 6)


@pytest.mark.parametrize("ahead, direction", [(120, "ahead of"), (-120, "behind")])
def test_an_offset_is_accepted_once_for_all_mirrors(start_with_clock, ahead, direction):
    h, _ = start_with_clock(ahead, receivers=2, mirrors=2)
    reason = wait_for_cause(h.mirrors[0], "stale", "clock")["reason"]
    assert f"{direction} ours by 120 s" in reason and "pgdiode accept-clock" in reason

    h.receivers[1].kill()
    assert "1 of 2 receivers have this" in h.mirrors[0].run("accept-clock").stdout
    h.receivers[1].start()
    assert_mirrored(h)
    for receiver in h.receivers:
        wait_for_offset(receiver, ahead)
        wait_for(lambda: "the plant's clock is accepted" in receiver.run("logbook").stdout, "the logbook")

    # It is on the receivers' disks, and a node that loses its disk learns it from any other.
    restart(*h.receivers, *h.mirrors)
    assert_mirrored(h)
    restart(*h.receivers, emptied=True)
    for receiver in h.receivers:
        wait_for_offset(receiver, ahead)

    h.proxy.delay(3.5)
    assert_honest(h, 5)
    h.proxy.delay(0)
    assert_mirrored(h)

    h.receivers[0].run("accept-clock", "--withdraw")
    for node in (*h.receivers, *h.mirrors):
        assert wait_for_cause(node, "stale", "clock")["plant"]["clock_offset_seconds"] is None


def test_a_step_counts_as_age_until_it_is_accepted_or_undone(start_with_clock):
    h, clock = start_with_clock(0, receivers=1)
    (receiver,), (mirror,) = h.receivers, h.mirrors
    assert_mirrored(h)
    with under_load(h):
        clock.set(-3)
        assert "behind ours by 3 s" in wait_for_cause(mirror, "stale", "clock")["reason"]
        receiver.run("accept-clock", "--seconds=-3")
        mirror.wait_for_state("live", timeout=10)
        assert_honest(h, 2)
        clock.set(0)
        assert "not the offset that was accepted" in wait_for_cause(mirror, "stale", "clock")["reason"]
        receiver.run("accept-clock", "--withdraw")
        mirror.wait_for_state("live", timeout=10)


def test_the_command_says_what_it_needs(start_lab):
    h = start_lab(receivers=1).historian
    (receiver,) = h.receivers

    def refusal(node: Node, *arguments: str) -> str:
        outcome = node.run("accept-clock", *arguments, check=False)
        assert outcome.returncode != 0
        return outcome.stderr

    assert "give a receiver's or a mirror's file" in refusal(h.sender)
    assert "must be a number" in refusal(receiver, "--seconds=nan")
    assert "excludes" in refusal(receiver, "--seconds=1", "--withdraw")
    h.proxy.cut()
    wait_for_cause(receiver, "stale", "silence")
    assert "give the offset with --seconds" in refusal(receiver)
    receiver.kill()
    assert "no receiver answers" in refusal(receiver, "--withdraw")
