"""A base copy neither holds up the plant's commands, nor reads the plant again and again."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from plant_tools import PATIENCE, assert_mirrored, wait_for_trouble
from psycopg.conninfo import make_conninfo

from lab import wait_for

LIMIT_S = 5
BACKUP = "FROM pg_stat_activity WHERE application_name = 'pgdiode backup'"


def seconds_held_up(primary, command):
    """Runs it, and returns for how long it waited for another server process. It must end soon after that."""
    waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ProcSignalBarrier'"
    seen = []
    with ThreadPoolExecutor() as pool, primary.connect() as session:
        done = pool.submit(session.execute, command)
        while not done.done():
            if primary.value(waiting):
                seen.append(time.monotonic())
            if seen and seen[-1] - seen[0] > 2 * LIMIT_S:
                session.cancel()
                return seen[-1] - seen[0]
            time.sleep(0.05)
        done.result()
    return seen[-1] - seen[0] if seen else 0


def wait_until_blocked(primary):
    """Until the backup has been waiting for the sender to read at five looks in a row."""

    def blocked():
        time.sleep(0.05)
        return primary.value(f"SELECT bool_or(wait_event = 'ClientWrite') {BACKUP}")

    wait_for(lambda: all(blocked() for _ in range(5)), "the backup to wait for the sender", PATIENCE)


def is_logging_in(primary):
    """Whether a server process waits for the sender's password. Only its title shows that."""
    pid = (primary.data_dir / "postmaster.pid").read_text().split()[0]
    for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        with suppress(OSError):
            title = Path(f"/proc/{child}/cmdline").read_text()
            if " pgdiode " in title and " authentication" in title:
                return True
    return False


@contextmanager
def frozen_outside_a_login(h, children):
    """Once the backup waits for it. A freeze within a login has a test of its own, in bugs/."""
    for _ in range(10):
        with h.sender.frozen(children=children):
            wait_until_blocked(h.primary)
            if not is_logging_in(h.primary):
                yield
                return
        time.sleep(0.1)
    pytest.fail("the sender is always logging in")


def copy_of(status):
    return status["plant"]["base_copy"]


@pytest.mark.parametrize("connection", ["tcp", "unix"])
@pytest.mark.timed
def test_no_command_waits_for_a_copy(add_tablespace, create_lab, connection):
    lab = create_lab(link_mbit=20)
    h = lab.historian
    primary = h.primary
    if connection == "unix":
        name = f"@pgdiode-test-{primary.port}"
        primary.configure({"unix_socket_directories": name})
        primary.restart()
        h.sender.configure({"primary.conninfo": make_conninfo(primary.sender_dsn, host=name)})
    add_tablespace(h, "first")
    # The server looks at its signals between files, so this is one long file, and the first to be sent.
    primary.sql(
        "CREATE TABLE long TABLESPACE first AS "
        "SELECT sha512(n::text::bytea), sha512((-n)::text::bytea) b FROM generate_series(1, 600000) n"
    )
    for name in ("one", "two", "three"):
        primary.sql(f"CREATE DATABASE {name}")
    primary.sql("CHECKPOINT")
    lab.start()

    def queued(status):
        """32 MB of a copy may wait for the link."""
        return copy_of(status)["bytes"] > 45e6

    run = copy_of(h.sender.wait_until(queued, "wait for the link", PATIENCE))["run"]
    for name in ("one", "two"):
        wait_until_blocked(primary)
        assert seconds_held_up(primary, f"DROP DATABASE {name}") < LIMIT_S
    assert copy_of(h.sender.status())["run"] == run and "base copy:" not in h.sender.log()

    # Only the kernel can act for a whole machine that stands still, and only over TCP.
    with frozen_outside_a_login(h, children=connection == "tcp"):
        assert seconds_held_up(primary, "DROP DATABASE three") < LIMIT_S
        wait_for(lambda: not primary.value(f"SELECT count(*) {BACKUP}"), "the backup to end", PATIENCE)
    h.sender.wait_until(lambda status: copy_of(status)["run"] not in (None, run), "copy again", PATIENCE)


def test_a_file_that_the_server_cannot_read_is_not_tried_over_and_over(create_lab):
    lab = create_lab()
    h = lab.historian
    unreadable = h.primary.data_dir / "base/1/99999"
    unreadable.touch(mode=0)
    lab.start()
    wait_for_trouble(h.mirrors[0], "base/1/99999")
    time.sleep(8)  # Time for several tries, if they came at once.
    assert h.sender.log().count("sending base copy") == 1
    wait_for_trouble(h.mirrors[0], "the next try is after 60 s", "pgdiode resend --copy")

    unreadable.unlink()
    h.sender.run("resend", "--copy")
    h.sender.wait_until(lambda status: not copy_of(status)["owed"], "send a copy", timeout=45)
    assert_mirrored(h)
