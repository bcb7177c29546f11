"""Steps that the tests of bugs share. Unlike those of story.py, they leave the verdict to the test."""

import contextlib
import json
import os
import subprocess
import threading
import time

import psycopg
import pytest
from story import newest_row

from lab import wait_for
from lab.plant import PATIENCE, Spare


def within(seconds, condition, interval=0.1):
    """The first true value of `condition`, or None. A query that fails counts as false."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error):
            if value := condition():
                return value
        time.sleep(interval)
    return None


def time_until(seconds, condition, interval=0.1):
    """As `within`, but gives the seconds that it took, which are never 0."""
    began = time.monotonic()
    return within(seconds, condition, interval) and max(0.01, round(time.monotonic() - began, 2))


def missed(why):
    """Ends a test that has missed the moment for its fault."""
    pytest.skip(f"the race was missed: {why}")


@contextlib.contextmanager
def repeating(step, pause):
    """Calls `step` in a thread throughout the block, with a pause before each call."""
    over = threading.Event()

    def repeat():
        while not over.wait(pause):
            step()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def brief(node):
    """What its status says of its health."""
    status = node.status()
    keys = "state cause open closed_because reason trouble warnings building last_break lag_seconds".split()
    return {key: status[key] for key in keys if status.get(key) not in (None, "", [])}


def state(node):
    status = node.status()
    return f"{status.get('state')}/{status.get('cause') or ''}"


def serving(mirror):
    status = mirror.status()
    return status.get("state") == "live" and status.get("open")


def restart_cleanly(mirror):
    mirror.stop()
    mirror.start()
    wait_for(lambda: serving(mirror) and mirror.answers(), f"{mirror.name} to answer again", PATIENCE)


def shows(mirror, row):
    return (newest_row(mirror) or 0) >= row


def records(node):
    """What a mirror or a hub has logged of its readers."""
    return [json.loads(line) for line in node.log().split("\n")[:-1] if line.startswith("{")]


def lsn_number(lsn):
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


def replayed(mirror):
    return lsn_number(mirror.value("SELECT pg_last_wal_replay_lsn()::text"))


def follows(historian, seconds=30):
    """The seconds until every mirror is live with a new commit, or None. For labs of the kind FOR_PLANT."""
    at = historian.primary.value(
        "INSERT INTO marks SELECT 0, coalesce(max(n), 0) + 1 FROM marks WHERE writer = 0 RETURNING at"
    )
    query = "SELECT count(*) FROM marks WHERE writer = 0 AND at = %s"
    return time_until(seconds, lambda: all(serving(m) and m.value(query, at) for m in historian.mirrors))


def insist(primary, command):
    """The sender visits each database now and then."""
    wait_for(lambda: within(1, lambda: primary.sql(command) == []), command, PATIENCE)


def add_standby(lab, number=1):
    standby = Spare(lab, number)
    standby.follow()
    return standby


def add_readings(historian):
    historian.primary.sql("CREATE TABLE readings (id bigserial PRIMARY KEY, value float8)")
    historian.primary.sql("INSERT INTO readings (value) SELECT random() FROM generate_series(1, 100)")


def noise(historian, megabytes):
    """Writes WAL that does not pack, and takes no room in any table."""
    with historian.primary.connect() as connection:
        for _ in range(megabytes):
            connection.execute(
                "SELECT pg_logical_emit_message(true, 'noise', %b::bytea)", [os.urandom(10**6)]
            )


def filler(historian, megabytes):
    """The same, but it packs to almost nothing."""
    with historian.primary.connect() as connection:
        for _ in range(megabytes):
            connection.execute(
                "SELECT pg_logical_emit_message(true, 'x', repeat(md5(random()::text), 32768))"
            )


def _words(error):
    return " ".join(str(error).split())[:220]


def ask(database, query="SELECT count(*) FROM readings", **login):
    """(the value, None), or (None, the error)."""
    try:
        with database.connect(**{"connect_timeout": 4, **login}) as connection:
            return connection.execute(query).fetchone()[0], None
    except psycopg.Error as error:
        return None, _words(error)


def ended(connection):
    """Why the connection is gone, or None while it answers."""
    try:
        connection.execute("SELECT 1")
        return None
    except psycopg.Error as error:
        return _words(error)


def pgdiode(lab, *arguments, check=True):
    return lab.site.run([lab.site.program("pgdiode"), *arguments], check)


def back_up(primary, name, check=True):
    """Into a directory beside its own."""
    options = ["-d", primary.sender_dsn, "-D", primary.home / name, "--checkpoint=fast", "--no-sync"]
    return primary.site.run([primary.bin_dir / "pg_basebackup", *options], check)


def set_limit(lab, pid, resource, soft, check=True):
    """`resource` is as prlimit calls it."""
    command = ["prlimit", f"--pid={pid}", f"--{resource}={soft}:"]
    subprocess.run(command, check=check, **lab.site.popen_arguments())
