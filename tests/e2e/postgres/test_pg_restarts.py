"""The primary stops, crashes and comes back."""

import contextlib
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import psutil
import psycopg
import pytest
from plant_tools import (
    PATIENCE,
    Reader,
    Writer,
    assert_mirrored,
    copy_run,
    start_primary,
    wait_for_answer,
    walsender,
)

from lab import Load, wait_for


def stop_and_time(primary):
    """A fast shutdown. Returns how long it went on after its checkpoint, which is the wait for walsenders."""
    primary.stop(PATIENCE)
    times = [
        datetime.fromisoformat(re.findall(rf"^(\S+ \S+) .*{message}", primary.log(), re.MULTILINE)[-1])
        for message in ("checkpoint complete", "database system is shut down")
    ]
    return (times[1] - times[0]).total_seconds()


def test_the_mirror_follows_restarts_and_crashes(start_lab):
    h = start_lab().historian
    mirror, first_copy = h.mirrors[0], copy_run(h)
    with Writer(h) as writer, Reader(mirror) as reader:
        writer.goes_on()
        assert stop_and_time(h.primary) < 5
        wait_for(lambda: mirror.status()["cause"] == "plant_down", "the mirror to miss the primary")
        wait_for_answer(mirror, "SHOW pgdiode.state", "stale")
        start_primary(h)
        for crash in (True, False, True):
            walsender(h.primary)
            writer.goes_on()
            h.primary.restart(crash)
        writer.goes_on()
    assert_mirrored(h)
    assert "halted" not in reader.states and copy_run(h) == first_copy


def test_a_frozen_sender_cannot_block_a_shutdown(start_lab):
    h = start_lab().historian
    with Writer(h) as writer:
        h.sender.pause()
        writer.goes_on()
        assert stop_and_time(h.primary) < 15  # The primary gives up on the sender after 10 s.
        start_primary(h)
        h.sender.resume()
        writer.goes_on()
    assert_mirrored(h)


@pytest.mark.parametrize("half", ["shipped", "held"])
@pytest.mark.three_versions
def test_a_crash_inside_a_large_record(start_lab, half):
    """The sender ships the start of a record only if its disk has no room to hold it."""
    lab = start_lab(primary_settings={"wal_buffers": "1MB"})
    h = lab.historian
    mirror, first_copy = h.mirrors[0], copy_run(h)
    if half == "shipped":
        limit = ["prlimit", f"--pid={h.sender.pid}", f"--fsize={8 << 20}:"]
        subprocess.run(limit, check=True, **lab.site.popen_arguments())
    segments = h.primary.data_dir / "pg_wal"
    session = h.primary.connect()
    backend = psutil.Process(session.info.backend_pid)

    def emit():
        with contextlib.suppress(psycopg.OperationalError), session:
            session.execute("SELECT pg_logical_emit_message(true, 'test', repeat('x', 400 << 20))")

    with Reader(mirror), ThreadPoolExecutor() as pool, contextlib.ExitStack() as at_the_end:
        at_the_end.callback(h.primary.resume)  # Or a failure would wait for `emit` for ever.
        with Writer(h) as writer:
            writer.goes_on()
        # Each segment that the record fills is flushed, and so can be shipped.
        start = h.primary.lsn()
        inside = h.primary.value("SELECT pg_walfile_name(%s::pg_lsn + (64 << 20))", start)
        past = h.primary.value("SELECT (%s::pg_lsn + (16 << 20))::text", start)
        # The sender ships what its session finds flushed. A commit there would wait for the whole record.
        with h.sender.frozen():
            pool.submit(emit)
            wait_for((segments / inside).exists, "the record to be under way", PATIENCE, interval=0.001)
            backend.suspend()
        if half == "shipped":
            wait_for(lambda: position(mirror.status()["received_lsn"]) > position(past), "half a record")
        else:
            sent = "SELECT max(sent_lsn) > %s::pg_lsn + (40 << 20) FROM pg_stat_replication"
            wait_for(lambda: h.primary.value(sent, start), "half a record")
        h.primary.pause()
        h.primary.restart(crash=True)
        with Writer(h) as writer:
            writer.goes_on()
    assert_mirrored(h)
    assert "successfully skipped missing contrecord" in mirror.log()
    assert copy_run(h) == first_copy

    # The unfinished record must not trip a standby that replays it from its own disk.
    mirror.kill()
    mirror.start()
    assert_mirrored(h)


def position(lsn):
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


@pytest.mark.parametrize("link_mbit", [800, 50], ids=["keeping_up", "far_behind"])
@pytest.mark.timed
def test_either_end_stops_promptly_at_the_peak_load(start_lab, size, link_mbit):
    h = start_lab(link_mbit=800, spool_mb=size(1024, 8192), buffers_mb=256).historian
    first_copy = copy_run(h)

    def set_link(mbit):
        began = time.monotonic()
        h.sender.stop()
        assert time.monotonic() - began < 10
        h.sender.configure({"link.rate_mbit": mbit})
        h.sender.start()

    def sustain(megabytes):
        goal = position(h.primary.lsn()) + (megabytes << 20)
        wait_for(lambda: position(h.primary.lsn()) > goal, "the load to write", 10 * PATIENCE, interval=0.2)

    with Load(h, wal_mb_s=50):
        sustain(size(50, 1000))
        set_link(link_mbit)
        streamer = walsender(h.primary)
        sustain(size(200, 2000))
        assert streamer.is_running()
        assert stop_and_time(h.primary) < 5
    start_primary(h)
    set_link(800)
    assert_mirrored(h)
    assert copy_run(h) == first_copy


def test_a_crashed_standby_never_reopens_with_less(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    with Writer(h), Reader(mirror) as reader:
        for victim in ("startup", "walreceiver", "checkpointer"):
            goal = reader.rows + 2000
            wait_for(lambda: reader.rows > goal, "the mirror to show more", PATIENCE)
            process = mirror.process_titled(f": {victim}")
            with mirror.connect() as session:
                process.kill()
                with pytest.raises(psycopg.OperationalError):
                    session.execute("SELECT pg_sleep(%s)", [PATIENCE])
    assert_mirrored(h)
