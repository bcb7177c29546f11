"""A standby is not served damage to pages that it has not written itself, or has only copied."""

import contextlib
import ctypes
import fcntl
import os
import signal
import struct
from pathlib import Path

import psycopg
import pytest
from files_tools import (
    DAMAGE,
    PAGE,
    builds,
    commit_unhinted,
    fill,
    kill,
    make_visible,
    overwrite,
    pgdata,
    settle,
)
from kits.damage import rows_by_index_alone
from kits.slru import USE_UP_A_PAGE, change_a_time, first_answer, lose_a_commit, wait_for_reviews
from small_labs import FOR_COPIES, bring_up
from steps import brief, lsn_number, missed, serving, set_limit, within
from story import commit, wait_for_row
from verdict import promise

from lab import wait_for

SETTINGS = {"autovacuum": "off", "max_wal_size": "4GB", "checkpoint_timeout": "1h"}
REFUSED = "the standby was refused page"
LATE = "SELECT count(*) FROM late"


def start(new_lab, prepare, **settings):
    lab = new_lab(FOR_COPIES, checksums=False, buffers_mb=16, primary_settings={**SETTINGS, **settings})
    h = lab.historian
    fill(h)
    prepared = prepare(h)
    h.primary.sql("CHECKPOINT")
    bring_up(lab)
    return h, h.mirrors[0], prepared


def restart(h, mirror):
    mirror.stop()
    mirror.start()
    wait_for(lambda: serving(mirror), "the mirror to open", 120)
    wait_for_reviews(h, mirror)


def answer_of(ask):
    def answers():
        with contextlib.suppress(psycopg.Error):
            return [ask()]
        return None

    return wait_for(answers, "an answer", 180)[0]


@pytest.mark.long
@pytest.mark.parametrize("which", ["first", "later"])
def test_an_older_map_shows_no_deleted_row_in_a_start_that_has_not_written_it(new_lab, which):
    """With no checksums on the plant, its page would have none. So the older one is another table's."""

    def prepare(h):
        h.primary.sql("CREATE TABLE other AS TABLE samples")
        make_visible(h, "samples")
        make_visible(h, "other")
        h.primary.sql("DELETE FROM samples WHERE id = 1")

    h, mirror, _ = start(new_lab, prepare)
    if which == "later":
        restart(h, mirror)
    wait_for_reviews(h, mirror)
    wait_for_reviews(h, mirror)
    path, other = (
        pgdata(mirror) / f"{h.primary.value('SELECT pg_relation_filepath(%s)', table)}_vm"
        for table in ("samples", "other")
    )
    overwrite(path, 0, other.read_bytes())
    rows = answer_of(lambda: rows_by_index_alone(mirror))
    promise(rows == 7, f"{rows} rows for 7: {brief(mirror)}")
    wait_for(lambda: "which were made good" in mirror.log(), "a start to clear the bit", 120)
    assert answer_of(lambda: rows_by_index_alone(mirror)) == 7
    assert builds(mirror) == 1


def make_a_template(h):
    h.primary.sql("CREATE DATABASE source")
    with h.primary.connect(dbname="source") as connection:
        connection.execute("CREATE TABLE t AS SELECT generate_series(1, 60000) n")
        return Path(connection.execute("SELECT pg_relation_filepath('t')").fetchone()[0])


def copy_the_template(h):
    newer = int(h.primary.value("SHOW server_version_num")) >= 150000
    command = f"CREATE DATABASE made TEMPLATE source {'STRATEGY FILE_COPY' if newer else ''}"
    h.primary.sql(command)
    return commit(h)


def rows_in_the_copy(mirror):
    with mirror.connect(dbname="made") as connection:
        return connection.execute("SELECT count(*) FROM t").fetchone()[0]


@pytest.mark.long
@pytest.mark.parametrize("harm", ["none", "zeros", "cut"])
def test_damage_to_a_database_that_replay_has_copied_is_not_served(new_lab, harm):
    h, mirror, source = start(new_lab, make_a_template)
    wait_for_row(mirror, copy_the_template(h))
    oid = h.primary.value("SELECT oid FROM pg_database WHERE datname = 'made'")
    path = pgdata(mirror) / f"base/{oid}/{source.name}"
    if harm == "zeros":
        overwrite(path, 7 * PAGE, bytes(PAGE))
    if harm == "cut":
        os.truncate(path, 7 * PAGE)
    rows = answer_of(lambda: rows_in_the_copy(mirror))
    promise(rows == 60000, f"{rows} rows for 60000: {brief(mirror)}")
    if harm == "none":
        restart(h, mirror)
        assert rows_in_the_copy(mirror) == 60000
        assert not any(words in mirror.log() for words in (REFUSED, DAMAGE))


@pytest.mark.long
def test_replay_does_not_copy_a_damaged_page_into_a_new_database(new_lab):
    """The mirror leaves a large file that replay is writing to the scrub."""
    h, mirror, source = start(new_lab, make_a_template)
    restart(h, mirror)
    with h.primary.connect(dbname="source") as connection:
        connection.execute("UPDATE t SET n = n WHERE n = 60000")
    wait_for_row(mirror, commit(h))
    overwrite(pgdata(mirror) / source, 7 * PAGE, bytes(PAGE))
    copy_the_template(h)
    rows = answer_of(lambda: rows_in_the_copy(mirror))
    promise(rows == 60000, f"{rows} rows for 60000: {brief(mirror)}")


@pytest.mark.parametrize(
    "change", ["DELETE FROM t WHERE ctid = '(7,1)'", "DROP TABLE t"], ids=["delete", "drop"]
)
def test_a_start_serves_no_copy_of_a_damaged_page_that_later_wal_replaces(new_lab, change):
    h, mirror, source = start(new_lab, make_a_template)
    settle(h)
    (replay,) = (process for process, title in mirror.titles().items() if "startup" in title)
    replay.suspend()
    copy_the_template(h)
    with h.primary.connect(dbname="source") as connection:
        connection.execute(change)
    end = lsn_number(h.primary.lsn())
    mirror.wait_until(lambda status: lsn_number(status["received_lsn"]) >= end, "fetch that WAL")
    kill(mirror)
    overwrite(pgdata(mirror) / source, 7 * PAGE, bytes(PAGE))
    mirror.start()
    rows = answer_of(lambda: rows_in_the_copy(mirror))
    promise(rows == 60000, f"{rows} rows for 60000: {brief(mirror)}")


def stamp_of(path):
    stat = path.stat()
    return struct.pack(">3Q", stat.st_ino, stat.st_ctime_ns, stat.st_size)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def rot(mirror, name, page):
    """A bad disk keeps the change time. No system call can, so the stopped mirror's note gets the new one."""
    path, notes = pgdata(mirror) / name, pgdata(mirror) / "pgdiode.stamps"
    before, record = stamp_of(path), notes.read_bytes()[:-4]
    assert before in record
    overwrite(path, page * PAGE, bytes(PAGE))
    record = record.replace(before, stamp_of(path))
    notes.write_bytes(record + crc32c(record).to_bytes(4, "big"))


def test_a_start_that_finds_no_file_changed_serves_no_copy_of_a_rotten_page(new_lab):
    h, mirror, source = start(new_lab, make_a_template)
    wait_for_reviews(h, mirror)
    (replay,) = (process for process, title in mirror.titles().items() if "startup" in title)
    replay.suspend()

    def all_noted():
        notes = (pgdata(mirror) / "pgdiode.stamps").read_bytes()
        folders = ("base", "global", "pg_xact", "pg_multixact")
        paths = (path for folder in folders for path in (pgdata(mirror) / folder).rglob("[0-9]*"))
        return all(stamp_of(path) in notes for path in paths if path.is_file())

    wait_for(all_noted, "the mirror to note every file", 120, interval=0.5)
    copy_the_template(h)
    with h.primary.connect(dbname="source") as connection:
        connection.execute("DELETE FROM t WHERE ctid = '(7,1)'")
    end = lsn_number(h.primary.lsn())
    mirror.wait_until(lambda status: lsn_number(status["received_lsn"]) >= end, "fetch that WAL")
    kill(mirror)
    rot(mirror, source, 7)
    mirror.start()
    rows = answer_of(lambda: rows_in_the_copy(mirror))
    promise(rows == 60000, f"{rows} rows for 60000: {brief(mirror)}")


def bury_a_commit(h, pages_after=2):
    h.primary.sql(USE_UP_A_PAGE)
    xid = commit_unhinted(h)
    for _ in range(pages_after):
        h.primary.sql(USE_UP_A_PAGE)
    return xid


def lengthen(log, first, segments):
    """As on a plant with a long past."""
    owner = log.stat()
    for number in range(first, first + segments):
        with (log / f"{number:04X}").open("wb") as file:
            file.truncate(32 * PAGE)
            os.fchown(file.fileno(), owner.st_uid, owner.st_gid)


@contextlib.contextmanager
def checks_stand_still(mirror):
    """Starts the mirror, whose thread for checks gets no processor until the block ends."""
    seize, interrupt, detach, any_child = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace

    def thread():
        for name in Path(f"/proc/{mirror.pid}/task").glob("*/comm"):
            with contextlib.suppress(OSError):
                if name.read_text() == "standby-files\n":
                    return int(name.parent.name)
        return None

    mirror.start()
    task = wait_for(thread, "the checks to begin", 120, interval=0.001)
    if ptrace(seize, task, None, None) != 0:
        missed("the thread cannot be held")
    ptrace(interrupt, task, None, None)
    os.waitpid(task, any_child)
    try:
        yield
    finally:
        ptrace(detach, task, None, None)


@pytest.mark.long
def test_readers_wait_until_the_commit_log_has_been_checked(new_lab):
    def prepare(h):
        lengthen(h.primary.data_dir / "pg_xact", 1, 12)
        return bury_a_commit(h)

    h, mirror, xid = start(new_lab, prepare)
    wait_for_reviews(h, mirror)
    mirror.stop()
    with checks_stand_still(mirror):
        lose_a_commit(pgdata(mirror), xid)
        early = within(8, lambda: [mirror.value(LATE)])
    promise(early in (None, [1]), f"{early} for 1: {brief(mirror)}")
    assert first_answer(mirror, LATE) == 1


TIME = "SELECT pg_xact_commit_timestamp(xmin) FROM late"


def test_a_mirror_stays_closed_and_says_why_while_it_cannot_check_its_commit_log(new_lab):
    """A lease makes the mirror's own attempt to open a segment fail. The standby has no use for it."""
    h, mirror, _ = start(new_lab, lambda h: lengthen(h.primary.data_dir / "pg_xact", 7, 1))
    wait_for_reviews(h, mirror)
    mirror.stop()
    with (pgdata(mirror) / "pg_xact/0007").open("rb") as segment:
        fcntl.fcntl(segment, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(segment, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        mirror.start()
        status = mirror.wait_until(
            lambda status: status["open"] or "cannot read pg_xact/0007" in (status["closed_because"] or ""),
            "open, or say why not",
        )
        promise(not status["open"] and not mirror.answers(), str(brief(mirror)))
    wait_for(lambda: serving(mirror), "the mirror to open", 120)
    assert builds(mirror) == 1


def test_a_mirror_whose_reads_cannot_be_checked_stays_closed_and_says_why(new_lab):
    lab = new_lab(FOR_COPIES)
    bring_up(lab)
    (mirror,) = lab.historian.mirrors
    postmaster = int((pgdata(mirror) / "postmaster.pid").read_text().split()[0])
    set_limit(lab, mirror.pid, "fsize", 1 << 32)
    starts = mirror.log().count("the standby is open to readers")
    os.kill(postmaster, signal.SIGINT)

    def has_opened():
        return mirror.log().count("the standby is open to readers") > starts

    mirror.wait_until(
        lambda status: has_opened() or "ulimit -f" in str(status["reason"]), "open, or say why not"
    )
    promise(not mirror.answers(), str(brief(mirror)))
    set_limit(lab, mirror.pid, "fsize", "unlimited")
    wait_for(lambda: serving(mirror), "the mirror to open", 120)
    assert builds(mirror) == 1


def test_damage_to_an_old_segment_is_not_served_just_after_a_start(new_lab):
    def prepare(h):
        for log in ("members", "offsets"):
            lengthen(h.primary.data_dir / "pg_multixact" / log, 0x4000, 600)
        return bury_a_commit(h)

    h, mirror, xid = start(new_lab, prepare, track_commit_timestamp="on")
    wait_for_reviews(h, mirror)
    right = h.primary.value(TIME)
    mirror.stop()
    mirror.start()
    wait_for(mirror.answers, "the mirror to open", 120)
    change_a_time(pgdata(mirror), xid)
    time = first_answer(mirror, TIME)
    promise(time == right, f"{time} for {right}: {brief(mirror)}")
    wait_for(lambda: DAMAGE in mirror.log() and builds(mirror) == 2, "a new database", 180)
