"""The log and the base copy cross a link that loses packets, and nothing is ever sent back."""

import itertools
import random
import time

import pytest
from story import (
    LOSSLESS,
    NO_CHANCE_BURSTS,
    PROMISED,
    assert_mirrored,
    commit,
    newest_row,
    under_load,
    wait_for_copy,
    wait_for_row,
    write,
)

from lab import Load, compare, wait_for
from lab.tap import BEACON, FOUNTAIN, Tap, kind, symbols_covered


@pytest.mark.timed
@pytest.mark.promise(3)
def test_a_lone_commit_made_in_a_burst_arrives_within_3_s(start_lab):
    h = start_lab(diode_args=NO_CHANCE_BURSTS).historian
    assert_mirrored(h)
    with h.primary.connect() as plant:
        for _ in range(3):
            time.sleep(2)  # The least gap between the standard link's bursts.
            lost = h.proxy.stats()["drops"]["burst"]
            h.proxy.burst()
            (row,) = plant.execute("INSERT INTO notes DEFAULT VALUES RETURNING n").fetchone()
            committed = time.monotonic()
            wait_for_row(h.mirrors[0], row)
            lag = time.monotonic() - committed
            print(f"lag {lag:.3f} s")
            assert lag < PROMISED
            wait_for(lambda: h.proxy.stats()["drops"]["burst"] > lost, "the burst's losses to be counted")


def test_the_first_300_packets_after_a_start_vanish(start_lab):
    h = start_lab(commit, diode_args=["--drop-first=300"]).historian
    assert newest_row(h.mirrors[0]) == 1
    assert h.proxy.stats()["drops"]["outage"] == 300
    assert_mirrored(h)


def test_the_first_300_packets_after_a_quiet_time_vanish(start_lab, size):
    h = start_lab(receivers=1).historian
    assert_mirrored(h)
    with Tap.replacing(h.proxy) as tap:
        time.sleep(size(3, 60))
        count = itertools.count()
        tap.passes = lambda packet: next(count) >= 300
        started = time.monotonic()
        # On an idle link, 300 packets take a minute to go by. Repair of a larger row uses them up sooner.
        wait_for_row(h.mirrors[0], commit(h, kilobytes=size(30, 0)), timeout=300)
        print(f"lag {time.monotonic() - started:.1f} s")
        assert next(count) > 300
        assert_mirrored(h)


def test_the_only_receiver_starts_after_everything_was_sent(create_lab):
    h = create_lab(receivers=1).historian
    h.proxy.start()
    h.sender.start()
    wait_for_copy(h)
    row = commit(h)
    time.sleep(3)  # Its live waves are over.
    h.start()
    wait_for_row(h.mirrors[0], row)
    assert h.receivers[0].status()["repair"]["fountain_solves"] > 0
    assert_mirrored(h)


def test_the_fountain_alone_rebuilds_several_whole_segments_at_once(start_lab):
    h = start_lab(receivers=1, link_mbit=200).historian
    (receiver,) = h.receivers
    assert_mirrored(h)
    with Tap.replacing(h.proxy) as tap:
        draw = random.Random(1)

        def for_a_whole_segment(packet):
            return kind(packet) == FOUNTAIN and symbols_covered(packet) > 11_500

        # With half of them lost, no one visit is enough, so the segments stay open side by side.
        tap.passes = lambda packet: kind(packet) == BEACON or (
            for_a_whole_segment(packet) and draw.random() < 0.5
        )
        before = receiver.status()["repair"]
        write(h, 70)
        repair = receiver.wait_until(
            lambda status: status["repair"]["fountain_solves"] >= before["fountain_solves"] + 3,
            "solve three segments",
            timeout=300,
        )["repair"]
        print(repair)
        assert repair["largest_solve_symbols"] > 11_500
        assert repair["most_open_segments"] >= 3

        tap.passes = lambda packet: kind(packet) in (BEACON, FOUNTAIN)
        assert_mirrored(h, timeout=300)
        assert receiver.status()["repair"]["live_frames"] == repair["live_frames"]


def test_a_backlog_never_overflows_the_queue_of_the_link(start_lab, size):
    h = start_lab(receivers=1, spool_mb=size(1024, 8192)).historian
    h.sender.stop()
    row = write(h, size(100, 1000))
    started, before = time.monotonic(), h.proxy.stats()
    h.sender.start()
    wait_for_row(h.mirrors[0], row, timeout=600)
    seconds, link = time.monotonic() - started, h.proxy.stats()
    megabits = (link["wire_bytes"] - before["wire_bytes"]) * 8e-6
    print(f"{seconds:.1f} s at {megabits / seconds:.0f} Mbit/s: {link['drops']}")
    assert link["drops"]["queue"] == link["drops"]["oversize"] == 0
    assert_mirrored(h)


@pytest.mark.cold
def test_the_first_copy_is_taken_under_load(create_lab, size):
    plant = {"max_wal_size": "1GB"}
    lab = create_lab(
        receivers=1, spool_mb=size(1024, 4096), buffers_mb=size(64, 1024), primary_settings=plant
    )
    h = lab.historian
    compare.install_amcheck(h)
    with Load(h, fill_mb=size(80, 3000)) as fill:
        fill.wait()
    megabytes = h.primary.value("SELECT pg_database_size('postgres')") / 1e6
    with under_load(h, wal_mb_s=size(3, 10), seed=2):
        started = time.monotonic()
        lab.start()
        h.mirrors[0].wait_for_state("live", timeout=1200)
        print(f"{megabytes:.0f} MB, live after {time.monotonic() - started:.0f} s")
    assert compare.corruption(h.mirrors[0]) == []


def test_a_plant_with_years_of_wal_behind_it_is_copied_during_a_long_checkpoint(create_lab):
    lab = create_lab(receivers=1)
    h = lab.historian
    h.primary.stop()
    late = "--next-wal-file=000000010000FFFF000000F8"
    lab.site.run([h.primary.bin_dir / "pg_resetwal", late, h.primary.home / "data"])
    h.primary.restart()
    write(h, 40)
    checkpointer = h.primary.process_titled("checkpointer")
    begun = h.primary.log().count("checkpoint starting")

    def step():
        checkpointer.resume()
        time.sleep(0.001)
        checkpointer.suspend()
        return h.primary.log().count("checkpoint starting") > begun

    # Replay cannot begin without the checkpoint's record, which now comes 320 MB after its redo point.
    checkpointer.suspend()
    lab.start()
    wait_for(step, "the copy's checkpoint to begin", interval=0.001)
    for _ in range(20):
        commit(h)
        h.primary.sql("SELECT pg_switch_wal()")
    checkpointer.resume()
    assert_mirrored(h)


def test_a_copy_can_be_larger_than_the_spool_of_the_sender(start_lab):
    h = start_lab(lambda h: write(h, 100), config={"sender": {"spool.quota_mb": 32}}).historian
    assert h.sender.status()["spool"]["bytes"] <= 32 << 20
    assert_mirrored(h)


def test_a_sender_killed_in_mid_copy_still_owes_it(create_lab):
    slow = {"sender": {"copy.max_mb_per_s": 4}}
    lab = create_lab(config=slow)
    h = lab.historian
    write(h, 40)
    lab.start()
    h.mirrors[0].wait_until(lambda status: status["building"]["bytes"] > 4e6, "unpack part of the copy")
    h.sender.kill()
    assert "has been sent in full" not in h.sender.log()
    assert not h.mirrors[0].answers()
    h.sender.configure({"copy.max_mb_per_s": None})
    h.sender.start()
    assert_mirrored(h)


def test_drops_at_the_socket_are_counted_apart_from_loss_on_the_link(start_lab):
    h = start_lab(receivers=1, diode_args=LOSSLESS).historian
    (receiver,) = h.receivers
    assert_mirrored(h)
    receiver.pause()
    sent = h.proxy.stats()["wire_bytes"]
    write(h, 50)
    wait_for(lambda: h.proxy.stats()["wire_bytes"] > sent + 80e6, "more than any socket holds to be sent")
    receiver.resume()
    assert_mirrored(h)
    status = receiver.status()
    assert status["drops"]["socket"] > 0
    assert h.proxy.stats()["own_drops"] == 0
    assert status["link"]["lost"] == 0, status


def test_a_link_that_reorders_repeats_and_damages_packets_changes_no_answer(start_lab):
    mangling = [f"--{what}-percent=1" for what in ("reorder", "duplicate", "damage", "truncate", "replay")]
    h = start_lab(diode_args=mangling).historian
    with under_load(h):
        h.receivers[0].wait_until(
            lambda status: min(status["drops"]["bad_seal"], status["drops"]["replayed"]) > 100, "count drops"
        )
