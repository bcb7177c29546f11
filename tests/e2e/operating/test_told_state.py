"""What a node says of itself reaches its readers, and is true."""

import contextlib
import resource
import time

import psycopg
import pytest
from isolation import SeparateMachine
from recorder import Recorder
from small_labs import FOR_PLANT, FOR_READERS, FOR_RECORDER, FOR_SHORTAGES, bring_up
from steps import add_readings, brief, serving, set_limit, time_until
from story import LOSSLESS
from verdict import promise

from lab import copies
from lab.clock import WrongClock
from lab.disk import BadDisk


@pytest.mark.parametrize("read_only", [False, True], ids=["hangs", "read_only"])
@pytest.mark.timed
def test_sql_stops_saying_live_when_the_mirrors_disk_dies(disks, new_lab, cleanup, read_only):
    """The mirror's file system hangs, or turns read-only, for 20 s. Its log and configuration are on a sound
    one."""
    disk, lab = disks.ext4(3072), new_lab(FOR_RECORDER)
    h = lab.historian
    (mirror,) = h.mirrors
    lab.site.hand_over(disk.path)
    mirror.configure({"data_dir": str(disk.path / "data")})
    bring_up(lab)
    cleanup.callback(disk.thaw)
    with Recorder(h) as recorder:
        time.sleep(5)
        disk.fail() if read_only else disk.freeze()
        time.sleep(20)
    assert any(answer.state == "live" for answer in recorder.answers)
    oldest = recorder.oldest("live")
    promise(oldest <= 2.5, f"an answer that said live lacked a commit {oldest:.1f} s old: {brief(mirror)}")


def test_a_reload_that_the_postmaster_misses_leaves_no_old_state_or_login(new_lab):
    """The postmaster is out of file descriptors just as a reader is revoked, and again as the mirror turns
    stale."""
    lab = new_lab(FOR_SHORTAGES, diode_args=LOSSLESS)
    h = lab.historian
    bring_up(lab)
    mirror = h.mirrors[0]
    h.primary.sql("CREATE ROLE bob LOGIN PASSWORD 'b' IN ROLE pgdiode_readers")
    h.primary.sql("CREATE TABLE secret AS SELECT 1; GRANT SELECT ON secret TO PUBLIC")
    h.sync()
    mirror.wait_for_state("live")
    time.sleep(3)
    postmaster = mirror.process_titled("postgres -D").pid
    usual = resource.getrlimit(resource.RLIMIT_NOFILE)[0]

    def short_of_files(during):
        set_limit(lab, postmaster, "nofile", 3)
        during()
        set_limit(lab, postmaster, "nofile", usual)
        time.sleep(15)

    def revoke():
        h.primary.sql("REVOKE pgdiode_readers FROM bob")
        time.sleep(0.5)

    short_of_files(revoke)
    try:
        bob_reads = mirror.connect(user="bob", password="b").execute("TABLE secret").fetchall() == [(1,)]
    except psycopg.Error:
        bob_reads = False
    print("the status port says", brief(mirror))

    h.proxy.cut()
    time.sleep(1.1)
    short_of_files(lambda: mirror.wait_for_state("stale") and time.sleep(0.1))
    state = mirror.value("SHOW pgdiode.state")
    print("the status port says", brief(mirror))
    saw = (
        f"15 s after each shortage: the revoked reader {'logs in and reads' if bob_reads else 'is refused'}; "
        f"with the fibre cut, a new session says {state}"
    )
    promise(not bob_reads and state != "live", saw)


FRESH = (
    "SELECT current_setting('pgdiode.state'), extract(epoch FROM clock_timestamp() -"
    " pg_last_xact_replay_timestamp())"
)


def test_a_connection_whose_reload_fails_does_not_go_on_saying_live(new_lab):
    """The plant's text search configuration is in a schema that the reader may not use, and the state changes
    during the reader's transaction."""
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    plant = h.primary
    plant.sql("CREATE SCHEMA search; REVOKE ALL ON SCHEMA search FROM pgdiode_readers")
    plant.sql("GRANT USAGE ON SCHEMA search TO pgdiode")
    plant.sql("CREATE TEXT SEARCH CONFIGURATION search.tags (COPY = english)")
    plant.configure({"default_text_search_config": "search.tags"})
    plant.sql("SELECT pg_reload_conf()")
    bring_up(lab)
    mirror = h.mirrors[0]
    connection, error = mirror.connect(), None
    connection.execute("BEGIN")
    connection.execute("SELECT count(*) FROM readings")
    h.proxy.cut()
    mirror.wait_for_state("stale")
    time.sleep(3)
    try:
        connection.execute("SELECT count(*) FROM readings")
    except psycopg.Error as raised:
        error = raised
    with contextlib.suppress(psycopg.Error):
        connection.execute("ROLLBACK")
    time.sleep(20)
    state, age = connection.execute(FRESH).fetchone()
    saw = (
        f"the connection says {state} on data {age:.0f} s old, and a new one says "
        f"{mirror.value('SHOW pgdiode.state')}; its query in the transaction got: {error or 'its rows'}"
    )
    promise(state != "live", saw)


HUNG_SECONDS = 30


def test_a_sender_whose_disk_hangs_does_not_say_that_all_is_well(new_lab):
    """For 30 s it can ship nothing."""
    lab = new_lab(FOR_SHORTAGES)
    h = lab.historian
    bring_up(lab)
    sender, mirror = h.sender, h.mirrors[0]
    disk = BadDisk(sender)
    sender.stop()
    sender.start()
    sender.wait_for_state("live")
    mirror.wait_for_state("live")

    def look():
        time.sleep(HUNG_SECONDS / 2)
        lsn = h.primary.lsn()
        time.sleep(HUNG_SECONDS / 2)
        streams = h.primary.value("SELECT active FROM pg_replication_slots")
        code = sender.run("status", check=False).returncode
        return sender.status(), code, streams, mirror.has_replayed(lsn), brief(mirror)

    with disk.suffering("stall"):
        status, code, streams, shipped, mirror_says = look()
    calm = status["state"] == "live" and not status["plant"]["trouble"] and not status.get("trouble")
    saw = (
        f"after {HUNG_SECONDS} s: WAL of {HUNG_SECONDS // 2} s ago was shipped: {shipped}; the slot is in"
        f" use: {streams}; the sender says {status['state']}, trouble {status['plant']['trouble']!r}, exit"
        f" {code}; the mirror says {mirror_says}"
    )
    promise(shipped or not calm, saw)


@pytest.mark.timed
def test_a_takeover_does_not_hide_the_links_delay(new_lab, after_labs):
    """The link delays packets by 6 s, and a spare on another machine takes over, whose clock is 6 s ahead."""
    lab = new_lab(FOR_RECORDER, senders=2)
    h = lab.historian
    SeparateMachine(h.senders[1], uptime=86400)
    clock = WrongClock(h.senders[1])
    after_labs.callback(clock.remove_leftovers)
    clock.set(6)
    bring_up(lab)
    working, spare = h.wait_for_spare()
    assert spare is h.senders[1], "the wrong sender works"
    with Recorder(h) as recorder:
        h.proxy.delay(6)
        h.mirrors[0].wait_until(lambda s: s["cause"] == "clock", "notice the delay")
        working.kill()
        time.sleep(20)
    oldest = recorder.oldest("live")
    promise(oldest <= 2.5, f"an answer that said live lacked a commit {oldest:.1f} s old")


@pytest.mark.timed
def test_one_slow_answer_of_a_receiver_is_not_taken_for_the_links_delay(new_lab):
    """A receiver takes 0.9 s over its first answer to a mirror that has just started."""
    lab = new_lab(FOR_RECORDER)
    h = lab.historian
    bring_up(lab)
    mirror, receiver = h.mirrors[0], h.receivers[0]
    mirror.stop()
    with receiver.frozen():
        mirror.start()
        assert time_until(20, lambda: "plant" in mirror.status(), 0.005), "the mirror did not start"
        time.sleep(0.85)
    assert time_until(60, lambda: serving(mirror)), "the mirror is not live"
    time.sleep(5)
    delays = [round(node.status()["plant"]["delay_seconds"], 2) for node in (receiver, mirror)]
    h.proxy.delay(0.8)
    time.sleep(10)
    states = [f"{s['state']} {s['cause']}".strip() for s in (receiver.status(), mirror.status())]
    saw = (
        f"on a link with no delay, the receiver and the mirror count {delays} s; with 0.8 s of delay they are"
        f" {states}"
    )
    promise(delays[1] < 0.3, saw)


JUMP = 0.112


@pytest.mark.long
def test_an_accepted_clock_offset_never_follows_a_jump(new_lab, after_labs):
    """The sender's clock jumps forward by just over 0.1 s, and stays there for four minutes."""
    lab = new_lab(FOR_PLANT, mirrors=0)
    h = lab.historian
    clock = WrongClock(h.sender)
    after_labs.callback(clock.remove_leftovers)
    clock.set(100)
    lab.start()
    copies.wait_until_sent(h)
    receiver = h.receivers[0]
    receiver.run("accept-clock")
    time.sleep(10)

    def offset():
        return receiver.status()["plant"]["clock_offset_seconds"]

    before, jumped = offset(), time.monotonic()
    clock.set(100 + JUMP)
    while time.monotonic() - jumped < 240:
        time.sleep(20)
        print(offset())
    moved = offset() - before
    saw = f"240 s after a jump of {JUMP} s, the accepted offset has moved by {moved:.4f} s"
    promise(abs(moved) < 0.005, saw)
