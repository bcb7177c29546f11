"""What a plant's administrators do to it, and what must be true afterwards."""

import contextlib
import threading
import time

import psycopg

from lab import compare, wait_for
from lab.disk import Snapshot  # noqa: F401
from lab.plant import (  # noqa: F401
    PATIENCE,
    Spare,
    drop_slot,
    fail_over,
    recycle_wal,
    reload,
    start,
    walsender,
)

SMALL_SEGMENTS = ["--wal-segsize=1"]


class Background:
    """Calls `step` over and over on a thread of its own, while the `with` block lasts."""

    pause = 0.02

    def __enter__(self):
        self._stop = threading.Event()
        self._error = None
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join(PATIENCE)
        if self._error:
            raise self._error

    def _run(self):
        try:
            while not self._stop.wait(self.pause):
                with contextlib.suppress(psycopg.OperationalError), self.connect() as connection:
                    while not self._stop.wait(self.pause):
                        self.step(connection)
        except Exception as error:
            self._error = error


class Writer(Background):
    """Writes about 1 MB/s of WAL to whichever server is the historian's primary, through any outage."""

    def __init__(self, historian, era="old"):
        self._historian = historian
        self._era = era
        self.commits = 0

    def connect(self):
        return self._historian.primary.connect()

    def step(self, connection):
        connection.execute(
            "INSERT INTO ticks (era, noise) SELECT %s, md5(random()::text) FROM generate_series(1, 100)",
            [self._era],
        )
        self.commits += 1

    def goes_on(self, commits=20):
        goal = self.commits + commits
        wait_for(lambda: self.commits >= goal, "the primary to commit", PATIENCE)


class Reader(Background):
    """Fails if the mirror shows part of a `Writer`'s commit, or goes back. Notes all eras and states."""

    pause = 0.05

    def __init__(self, mirror):
        self.connect = mirror.connect
        self.rows = 0
        self.eras = set()
        self.states = set()

    def step(self, connection):
        rows, eras, state = connection.execute(
            "SELECT count(*), array_agg(DISTINCT era), current_setting('pgdiode.state') FROM ticks"
        ).fetchone()
        assert rows % 100 == 0 and rows >= self.rows
        self.rows = rows
        self.eras.update(eras or [])
        self.states.add(state)


def start_primary(historian):
    start(historian.primary)


def write_wal(primary, megabytes):
    """Does not compress, and leaves no rows."""
    noise = "SELECT string_agg(sha512(random()::text::bytea), '') FROM generate_series(1, 16384)"
    for _ in range(megabytes):
        primary.sql(f"SELECT pg_logical_emit_message(true, 'test', ({noise}))")


def answer(database, query, **login):
    """The first value, or None while the database refuses."""
    with contextlib.suppress(psycopg.OperationalError), database.connect(**login) as connection:
        return connection.execute(query).fetchone()[0]


def wait_for_answer(database, query, expected, **login):
    what = f"{database.name} to answer {query} with {expected}"
    wait_for(lambda: answer(database, query, **login) == expected, what, PATIENCE, longest_interval=0.2)


def wait_for_trouble(node, *phrases):
    """Waits until a node on either side passes on what the sender has to say."""

    def said():
        node.require_running()
        trouble = (node.status().get("plant") or {}).get("trouble", "")
        return all(phrase in trouble for phrase in phrases)

    wait_for(said, f"{node.name} to report {phrases}", PATIENCE)


def wait_for_break(historian, phrase):
    """The sender logs a fork or a gap, and its status still names it once the new copy has been sent."""
    sender = historian.sender
    wait_for(lambda: phrase in sender.log(), f"{sender.name} to log {phrase!r}", PATIENCE)
    copy_run(historian)
    assert phrase in sender.status()["last_break"]["reason"]
    wait_for(lambda: phrase in sender.run("logbook").stdout, "the logbook to have the break", PATIENCE)


def wait_for_halt(mirror, cause):
    """Returns the reason, once the status, the log and SQL all give it."""
    status = mirror.wait_for_state("halted", timeout=PATIENCE)
    assert status["cause"] == cause, status["reason"]
    wait_for_answer(mirror, "SHOW pgdiode.state", "halted")
    assert "halted at" in mirror.value("SHOW pgdiode.reason")
    assert "halted at" in mirror.log()
    return status["reason"]


def copy_run(historian):
    """Names the last base copy, once none is owed."""

    def sent():
        copy = (historian.sender.status().get("plant") or {}).get("base_copy")
        return copy and not copy["owed"] and copy["run"]

    return wait_for(sent, "the base copy to be sent", PATIENCE)


def assert_mirrored(historian):
    """For when the writers have stopped."""
    historian.primary.sql("CREATE TABLE IF NOT EXISTS marks (mark int8)")
    mark = historian.primary.value("INSERT INTO marks VALUES (%s) RETURNING mark", time.time_ns())
    for mirror in historian.mirrors:
        # After a fork, positions alone would not tell the two branches apart.
        query = "SELECT to_regclass('marks') IS NOT NULL"
        wait_for_answer(mirror, query, True)
        wait_for_answer(mirror, "SELECT max(mark) FROM marks", mark)
        mirror.wait_for_state("live", timeout=PATIENCE)
    assert compare.differences(historian, PATIENCE) == []


def assert_reseed_cures(historian):
    with Writer(historian, "new"):
        for mirror in historian.mirrors:
            mirror.run("reseed")
            mirror.wait_for_state("live", timeout=PATIENCE)
    assert_mirrored(historian)


def assert_stays_halted(historian, cause):
    """Whatever the plant writes, the mirror answers with what it has, even after its own restart."""
    mirror = historian.mirrors[0]
    reason = wait_for_halt(mirror, cause)
    with Writer(historian, "new") as writer, Reader(mirror) as reader:
        writer.goes_on(50)
        before = compare.contents(mirror)
        mirror.kill()
        mirror.start()
        wait_for_halt(mirror, cause)
        writer.goes_on(50)
        assert compare.contents(mirror) == before
    assert reader.eras == {"old"} and "live" not in reader.states
    return reason


def write_and_sync(historian):
    with Writer(historian) as writer:
        writer.goes_on()
    historian.sync(PATIENCE)


def rebuild(mirror):
    mirror.stop()
    mirror.wipe()
    mirror.start()
