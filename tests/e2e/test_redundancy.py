"""A spare sender, and a second fibre."""

import contextlib
import json
import signal

import pytest

from lab import wait_for
from lab.clock import WrongClock
from story import (
    NO_CHANCE_BURSTS,
    PROMISED,
    assert_mirrored,
    commit,
    during,
    under_load,
    wait_for_cause,
    wait_for_copy,
    wait_for_row,
    wait_until_sent,
    write,
)


@pytest.fixture
def pair(start_lab):
    """`pair(**options)` is a historian with two senders, whose first base copy has been sent."""

    def start(prepare=lambda historian: None, **options):
        historian = start_lab(prepare, senders=2, receivers=1, **options).historian
        assert historian.wait_for_spare()[0] is historian.sender
        copy = wait_for_copy(historian)
        historian.senders[1].wait_until(lambda s: s["plant"]["base_copy"]["run"] == copy, "learn of the copy")
        return historian

    return start


def copies_begun(historian):
    return sum(sender.log().count("sending base copy") for sender in historian.senders)


def assert_one_plant(historian):
    for node in (*historian.receivers, *historian.mirrors):
        assert "two plants" not in node.log() and "halted" not in node.log()


@contextlib.contextmanager
def killed(sender, wiped=False):
    sender.kill()
    if wiped:
        sender.wipe()
    yield
    sender.start()


@contextlib.contextmanager
def stream_frozen(historian, sender):
    """The sender runs on and keeps its place in the line, but gets no WAL."""
    ports = {connection.laddr.port for connection in sender.processes()[0].connections("tcp")}
    sessions = historian.primary.sql("SELECT pid, client_port FROM pg_stat_activity WHERE state <> 'idle'")
    pids = {pid for pid, port in sessions if port in ports}
    frozen = [process for process in historian.primary.processes() if process.pid in pids]
    for process in frozen:
        process.suspend()
    try:
        yield
    finally:
        for process in frozen:
            process.resume()


@pytest.mark.timed
def test_the_spare_takes_over_whatever_becomes_of_the_other(pair):
    historian = pair()
    mirror = historian.mirrors[0]
    faults = [
        killed,
        lambda sender: sender.frozen(),
        lambda sender: killed(sender, wiped=True),
        lambda sender: stream_frozen(historian, sender),
    ]
    with under_load(historian) as load:
        for fault in faults:
            working, spare = historian.wait_for_spare()
            assert wait_for(lambda: not spare.status()["plant"]["base_copy"]["owed"], "it to owe no copy")
            with fault(working):
                spare.wait_for_state("live")
                wait_for_row(mirror, commit(historian))
            assert historian.wait_for_spare() == (spare, working)
    assert max(load.record.lags(mirror.name)) < PROMISED
    assert copies_begun(historian) == 1
    assert_one_plant(historian)
    assert historian.proxy.stats()["drops"]["queue"] == 0


def test_a_spare_is_silent_is_missed_and_passes_on_a_request_for_a_copy(pair):
    historian = pair()
    working, spare = historian.senders
    assert spare.run("status").returncode == 0
    spare.run("resend", "--copy")
    wait_for(lambda: copies_begun(historian) == 2, "another base copy")
    wait_for_copy(historian)
    assert spare.status()["link"]["packets"] == 0

    spare.kill()
    historian.mirrors[0].wait_until(lambda s: "no other sender" in s["plant"]["trouble"], "miss the spare")
    assert working.log().count("shipping WAL from") == 1
    assert_mirrored(historian)


def test_the_spare_repairs_what_the_other_sent_in_the_dark(pair):
    historian = pair()
    working, spare = historian.senders
    historian.proxy.cut()
    write(historian, 4)
    historian.primary.sql("SELECT pg_switch_wal()")
    write(historian, 1)
    wait_until_sent(historian)
    lost = historian.primary.lsn()
    wait_for(
        lambda: historian.primary.value("SELECT pg_switch_wal() IS NOT NULL")
        and historian.primary.value("SELECT min(restart_lsn) > %s::pg_lsn FROM pg_replication_slots", lost),
        "both slots to let go of that WAL",
        interval=1,
    )
    working.kill()
    historian.proxy.mend()
    assert_mirrored(historian)
    assert copies_begun(historian) == 1


def test_a_spare_with_another_clock_is_the_same_plant(pair):
    clocks = []
    historian = pair(lambda historian: clocks.append(WrongClock(historian.senders[1])))
    first, second = historian.senders
    clocks[0].set(-40)
    mirror = historian.mirrors[0]
    with first.frozen():
        wait_for_row(mirror, commit(historian))
        wait_for_cause(mirror, "stale", "clock")
    historian.wait_for_spare()
    second.stop()
    assert_mirrored(historian)
    assert_one_plant(historian)


def test_two_senders_hold_up_no_shutdown_and_say_that_the_plant_is_down(pair):
    historian = pair()
    historian.primary.send_signal(signal.SIGTERM)  # A smart shutdown, which waits for every session.
    wait_for(lambda: not historian.primary.running, "the primary to shut down", 20)
    wait_for_cause(historian.mirrors[0], "stale", "plant_down")
    historian.primary.start()
    historian.wait_for_spare()
    assert_mirrored(historian)
    assert copies_begun(historian) == 1
    assert_one_plant(historian)


@pytest.mark.timed
def test_either_fibre_carries_the_log_and_the_dark_one_is_named(start_lab):
    lab = start_lab(fibres=2, receivers=1, diode_args=NO_CHANCE_BURSTS, diode2_args=["--delay-ms=200"])
    historian, receiver, mirror = lab.historian, lab.historian.receivers[0], lab.historian.mirrors[0]
    described = json.loads((lab.directory / "lab.json").read_text())["historians"][0]
    assert described["links"] == [{"listen": proxy.listen, "to": proxy.to} for proxy in historian.proxies]
    assert described["link"] == described["links"][0]

    with under_load(historian) as load:
        mirror.wait_for_state("live")
        for number, proxy in enumerate(historian.proxies):
            proxy.cut()
            status = receiver.wait_until(lambda s: proxy.to[0] in s["trouble"], "name the dark fibre")
            assert [fibre["dark"] for fibre in status["link"]["fibres"]] == [number == 0, number == 1]
            for _ in during(1):
                assert receiver.status()["state"] == "live"
            proxy.mend()
            receiver.wait_until(lambda status: not status["trouble"], "hear both")
    assert max(load.record.lags(mirror.name)) < PROMISED
    assert receiver.status()["drops"]["replayed"] == 0
