"""Steps that many of the end-to-end tests share."""

import contextlib
import itertools
import random
import re
import time

import psycopg

from lab import Load, compare, wait_for

# The promise for a commit's lag, and for noticing a cut fibre, in seconds.
PROMISED = 3
# Options of the test diode.
NO_CHANCE_BURSTS = ["--burst-mean-gap-ms=1e9"]
LOSSLESS = ["--loss-percent=0", "--burst-ms=0"]

_seeds = itertools.count()


@contextlib.contextmanager
def configured(node, settings):
    before = node.config_file.read_text()
    node.configure(settings)
    yield
    node.config_file.write_text(before)


def commit(historian, kilobytes=0):
    """Commits one row, and returns its number."""
    with historian.primary.connect() as connection, connection.transaction():
        if not connection.execute("SELECT to_regclass('notes')").fetchone()[0]:
            connection.execute("CREATE TABLE notes (n serial PRIMARY KEY, data bytea)")
            connection.execute("ALTER TABLE notes ALTER data SET STORAGE EXTERNAL")
        data = random.Random(next(_seeds)).randbytes(kilobytes * 1000)
        return connection.execute("INSERT INTO notes (data) VALUES (%b) RETURNING n", [data]).fetchone()[0]


def write(historian, megabytes):
    """Commits data that does not compress, and returns the number of the last row."""
    for done in range(0, megabytes, 4):
        row = commit(historian, min(4, megabytes - done) * 1000)
    return row


def newest_row(mirror):
    """0 if it shows none, and None if it does not answer."""
    try:
        return mirror.value("SELECT coalesce(max(n), 0) FROM notes")
    except psycopg.errors.UndefinedTable:
        return 0
    except psycopg.OperationalError:
        return None


def wait_for_row(mirror, row, timeout=120):
    def shown():
        mirror.require_running()
        return (newest_row(mirror) or 0) >= row

    wait_for(shown, f"{mirror.name} to show row {row}", timeout)


def wait_for_cause(node, state, cause, timeout=60):
    return node.wait_until(
        lambda status: (status["state"], status["cause"]) == (state, cause), f"be {state} ({cause})", timeout
    )


def free_slot_as_hinted(primary, sender):
    """For a sender that replaces one with another key."""
    hint = wait_for(
        lambda: re.search("`(SELECT .*?)`", sender.status().get("reason", "")), "the slot's refusal", 120
    )
    primary.sql(hint[1])


def wait_for_copy(historian):
    """Until the sender owes no base copy. Returns the run of the one that it sent."""
    status = historian.sender.wait_until(
        lambda status: not status["plant"]["base_copy"]["owed"], "send its base copy", timeout=600
    )
    return status["plant"]["base_copy"]["run"]


def send_a_copy(historian):
    """Returns its run, once it has been sent."""
    before = wait_for_copy(historian)
    historian.sender.run("resend", "--copy")
    wait_for(lambda: wait_for_copy(historian) != before, "another base copy")
    return wait_for_copy(historian)


def position(lsn):
    return [int(half, 16) for half in lsn.split("/")]


def wait_until_sent(historian):
    """Until the sender has begun to send the last of the WAL that the primary has flushed."""
    end = position(historian.primary.lsn())
    historian.sender.wait_until(
        lambda status: position(status["plant"]["shipped_lsn"]) >= end
        and not status["link"]["backlog_bytes"],
        "send all WAL",
    )


def refuse_slots_for_repair(historian):
    """Leaves the plant two free slots. A sender takes neither, and so lets go of the WAL that it owes."""
    primary = historian.primary
    taken = primary.sql(
        "SELECT pg_create_physical_replication_slot('other_' || i) FROM generate_series("
        " (SELECT count(*)::int + 3 FROM pg_replication_slots WHERE slot_name !~ '_for_repair$'),"
        " current_setting('max_replication_slots')::int) i"
    )
    if not taken:
        return

    def dropped():
        with contextlib.suppress(psycopg.errors.ObjectInUse, psycopg.errors.UndefinedObject):
            drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
            return not primary.sql(f"{drop} WHERE slot_name ~ '_for_repair$'")

    wait_for(dropped, "the slot for repair to go")
    # A sender counts the free slots as it connects.
    streams = "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'pgdiode' AND active"
    for (pid,) in primary.sql(streams):
        primary.sql("SELECT pg_terminate_backend(%s)", pid)
        wait_for(lambda: primary.sql(streams) not in ([], [(pid,)]), "the sender to connect again")
        historian.sender.wait_until(lambda status: "shipped_lsn" in status["plant"], "stream")


def wait_until_given_up(historian):
    """Until its slots keep only the newest WAL segment for the sender, which can then send no other again."""
    refuse_slots_for_repair(historian)
    wait_until_sent(historian)
    moved = (
        "SELECT bool_and(restart_lsn + 2 * pg_size_bytes(current_setting('wal_segment_size')) > %s)"
        " FROM pg_replication_slots WHERE slot_name IN ('pgdiode', 'pgdiode_for_repair')"
    )
    end = historian.primary.lsn()
    wait_for(lambda: historian.primary.value(moved, end), "the slot to follow", 120, 0.2)


def outlast(historian, megabytes, writer=write):
    """Writes so slowly that a spool of 32 MB evicts only what the slot has given up. None is resent."""
    refuse_slots_for_repair(historian)
    for done in range(4, megabytes + 1, 4):
        writer(historian, 4)
        wait_until_sent(historian)
        # The slot follows once a whole segment has commits. That segment and 12 MB fit in the spool.
        if done >= 20 and (done % 12 == 8 or done == megabytes):
            wait_until_given_up(historian)


def wait_until_held(historian, receiver):
    """Until the receiver has the WAL that the primary has flushed, with no hole."""
    end = position(historian.primary.lsn())
    receiver.wait_until(
        lambda status: [position(stop) >= end for _, stop in status["spool"]["wal"]] == [True],
        "hold all WAL",
    )


def assert_mirrored(historian, timeout=120):
    """A new commit arrives, every mirror is live, and its tables are the primary's."""
    row = commit(historian)
    for mirror in historian.mirrors:
        wait_for_row(mirror, row, timeout)
        mirror.wait_for_state("live", timeout=timeout)
    assert compare.differences(historian, timeout) == []


def during(seconds):
    """For a loop that checks that something stays so."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        yield
        time.sleep(0.05)


def let_run(load, seconds=1):
    """Until the load has reported new rows so many times, which it does once a second."""
    for _ in range(seconds):
        rows = load.progress()["rows"]
        wait_for(lambda: load.progress()["rows"] > rows, "the plant to go on committing")


@contextlib.contextmanager
def under_load(historian, wal_mb_s=2, **options):
    """The plant writes throughout the block. Every commit must show on every mirror, in order and for good.

    Afterwards `record` of the load has the times.
    """
    with Load(historian, historian.mirrors, wal_mb_s=wal_mb_s, drain_seconds=180, **options) as load:
        let_run(load)
        yield load
        let_run(load)
        load.record = load.finish()
    assert load.record.wrong == []
    for mirror in historian.mirrors:
        assert None not in load.record.shown[mirror.name], f"commits never showed: {mirror.status()}"
    assert_mirrored(historian)


def first(historian, role):
    return {"sender": historian.sender, "receiver": historian.receivers[0], "mirror": historian.mirrors[0]}[
        role
    ]
