"""Plain use, a kill or a shortage neither crashes a node nor keeps it from starting."""

import contextlib
import os
import resource
import shutil
import threading
import time

import psycopg
import pytest
from files_tools import DAMAGE, builds, pgdata, settle
from small_labs import FOR_COMMANDS, FOR_READERS, FOR_RECORDER, FOR_REPLAY, FOR_SHORTAGES, bring_up
from steps import add_readings, brief, ended, set_limit, state, time_until, within
from story import assert_mirrored
from verdict import BrokenPromise, promise

from lab import LabError, Load, wait_for
from lab.daemon import end
from lab.disk import BadDisk


RESERVE = 50 << 20
READINGS = "INSERT INTO readings SELECT now(), n, random() FROM generate_series(1, 30000) n"


@pytest.mark.long
def test_readers_are_served_while_a_mirrors_disk_is_low(disks, new_lab):
    """Replay has stopped for lack of room, and the plant goes on writing for two minutes."""
    lab = new_lab(FOR_REPLAY, spool_mb=512, link_mbit=400)
    h = lab.historian
    h.primary.sql("CREATE TABLE readings (at timestamptz, sensor int, value float8)")
    h.primary.sql("CREATE TABLE tags AS SELECT 1 n")
    disk = disks.in_memory(1000)
    lab.site.hand_over(disk)
    disk.chmod(0o700)
    h.mirrors[0].configure({"data_dir": str(disk)})
    bring_up(lab)
    plant, (mirror,) = h.primary, h.mirrors

    def free():
        return shutil.disk_usage(disk).free

    # Stands for the rest of a database that has grown.
    with open(disk / "ballast", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, free() - RESERVE - (20 << 20))
    session = mirror.connect()
    wait_for(
        lambda: "MB free" in mirror.status().get("reason", "") or plant.sql(READINGS),
        "replay to stop",
        120,
        0.2,
    )
    print(f"replay has stopped with {free() >> 20} MB free")

    logins, refusals, lost, deadline = 0, [], None, time.monotonic() + 120
    while time.monotonic() < deadline:
        if free() > 0:
            plant.sql(READINGS)
        time.sleep(0.1 if free() > 0 else 0.5)
        try:
            logins += 1
            mirror.value("SELECT n FROM tags")
        except psycopg.OperationalError as error:
            refusals.append(str(error).splitlines()[0])
        try:
            session.execute("SELECT n FROM tags")
        except psycopg.OperationalError as error:
            lost = lost or str(error).splitlines()[0]
    saw = (
        f"{free() >> 20} MB free; {len(refusals)} of {logins} logins failed {sorted(set(refusals))}; "
        f"the open session: {lost or 'goes on'}; the mirror is {brief(mirror)}"
    )
    promise(not refusals and not lost, saw)


def test_a_failing_sync_is_not_blamed_on_a_reader(new_lab):
    """The syncs of a mirror's spool fail for 25 s while the plant drops tables, so replay waits for one."""
    lab = new_lab(FOR_REPLAY)
    h = lab.historian
    h.primary.sql("CREATE TABLE tags AS SELECT 1 n; CREATE TABLE readings (n int)")
    disk = BadDisk(h.mirrors[0])
    bring_up(lab)
    plant, (mirror,) = h.primary, h.mirrors
    done = threading.Event()

    def work():
        with plant.connect() as connection:
            while not done.wait(0.02):
                connection.execute("INSERT INTO readings VALUES (1)")
                connection.execute("CREATE TABLE staging (n int); DROP TABLE staging")

    worker = threading.Thread(target=work)
    worker.start()
    try:
        session = mirror.connect()
        time.sleep(2)
        lost, reasons = None, set()
        with disk.suffering("failed_sync"):
            began = time.monotonic()
            while time.monotonic() < began + 25 and not lost:
                reasons.add(state(mirror))
                try:
                    session.execute("SELECT n FROM tags")
                except psycopg.OperationalError:
                    lost = time.monotonic() - began
                time.sleep(0.3)
            time.sleep(3)
            logins = mirror.answers()
    finally:
        done.set()
        worker.join()
    why = [line for line in mirror.log().splitlines() if "restarting the" in line]
    saw = (
        f"the reader {f'was cut off after {lost:.0f} s' if lost else 'was served throughout'}; "
        f"a new one {'gets in' if logins else 'is refused'}; {why}; states: {sorted(reasons)}"
    )
    promise(not lost, saw)


def test_a_kill_in_the_replay_of_drop_database_costs_no_rebuild(new_lab):
    """The plant has no checksums, and has just vacuumed that database."""
    lab = new_lab(FOR_REPLAY, checksums=False)
    h = lab.historian
    h.primary.sql("CREATE TABLE marks (n int)")
    h.primary.sql("CREATE DATABASE old")
    with h.primary.connect(dbname="old") as old:
        for n in range(1500):
            old.execute(
                f"CREATE TABLE t{n} WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 10) n"
            )
    bring_up(lab)
    plant, (mirror,) = h.primary, h.mirrors
    settle(h)
    with plant.connect(dbname="old") as old:
        old.execute("VACUUM")
    h.sync()

    directory = (
        pgdata(mirror) / "base" / str(plant.value("SELECT oid FROM pg_database WHERE datname = 'old'"))
    )
    files = [directory / name for name in os.listdir(directory) if name.isdigit()][::50]
    processes = mirror.processes()
    replay = mirror.process_titled("startup")
    plant.sql("DROP DATABASE old")
    deadline = time.monotonic() + 30
    while sum(not file.exists() for file in files) < 3:
        assert time.monotonic() < deadline
    end([replay, *processes])
    print(f"killed with {sum(file.exists() for file in files)} of {len(files)} sampled files left")

    began = time.monotonic()
    mirror.start()
    plant.sql("INSERT INTO marks VALUES (1)")
    answered = within(120, lambda: mirror.value("SELECT count(*) FROM marks"))
    log = mirror.log()
    findings = [line for line in log.splitlines() if DAMAGE in line]
    saw = (
        f"after {time.monotonic() - began:.0f} s it is {brief(mirror)}; panics: {log.count('] PANIC:')}; "
        f"rebuilds: {builds(mirror) - 1}; {findings[:1]}"
    )
    promise(answered and not findings, saw)


MOVE_SECONDS = 700


def size_of(directory):
    total = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(OSError):
                total += os.stat(f"{parent}/{name}").st_size
    return total


@pytest.mark.long
def test_a_database_move_that_takes_over_ten_minutes_is_replayed(disks, new_lab, cleanup):
    """ALTER DATABASE ... SET TABLESPACE is one WAL record. A slow disk stands for a large database."""
    lab = new_lab(FOR_REPLAY)
    h = lab.historian
    h.primary.sql("CREATE TABLE marks (n int)")
    h.primary.sql("CREATE DATABASE history")
    with h.primary.connect(dbname="history") as history:
        history.execute("CREATE TABLE old AS SELECT n, repeat('x', 1000) FROM generate_series(1, 150000) n")
    # Or the sender's visits could be in the way.
    h.primary.sql("REVOKE CONNECT ON DATABASE history FROM PUBLIC")
    place = h.primary.home / "roomy"
    place.mkdir()
    h.primary.site.hand_over(place)
    h.primary.sql(f"CREATE TABLESPACE roomy LOCATION '{place}'")
    bring_up(lab)
    plant, (mirror,) = h.primary, h.mirrors
    (path,) = pgdata(mirror).glob("pg_tblspc/*/PG_*")
    disk = disks.ext4(400, path)
    cleanup.callback(disk.remove)
    cleanup.callback(mirror.kill)
    mirror.site.hand_over(path)
    size = plant.value("SELECT pg_database_size('history')")
    replay = mirror.process_titled("startup")
    disk.freeze()
    try:
        plant.sql("ALTER DATABASE history SET TABLESPACE roomy")
        plant.sql("INSERT INTO marks VALUES (1)")
        began = moved = time.monotonic()
        most, lost_at = 0, None
        while (now := time.monotonic()) < began + MOVE_SECONDS + 20 and most < size * 0.99:
            copied = size_of(path)
            if copied < most / 2 and most > size / 10:
                lost_at = now - began
                break
            most = max(most, copied)
            # It takes writes at a steady rate, and never stands still for long. Removals are quick.
            if copied <= size * (now - began) / MOVE_SECONDS or now > moved + 10 or not replay.is_running():
                disk.thaw()
                disk.freeze()
                moved = now
            time.sleep(0.01)
    finally:
        disk.thaw()
    if lost_at:
        why = [line for line in mirror.log().splitlines() if "restarting the" in line]
        raise BrokenPromise(
            f"after {lost_at:.0f} s, with {most / size:.0%} copied, the copy was thrown away and begun again:"
            f" {why}"
        )
    seen = within(60, lambda: mirror.value("SELECT count(*) FROM marks"))
    saw = f"the copy ended after {time.monotonic() - began:.0f} s; the mirror is {brief(mirror)}"
    promise(seen, saw)


@pytest.mark.long
@pytest.mark.parametrize("kill", ["kill", "kill_alone"])
def test_a_mirror_that_is_killed_again_and_again_still_opens(new_lab, kill):
    """It is killed every 6 s, thirty times, under 6 MB/s of WAL."""
    lab = new_lab(FOR_RECORDER, spool_mb=512, buffers_mb=64)
    h = lab.historian
    bring_up(lab)
    with Load(h, wal_mb_s=6, retain_seconds=15):
        mirror, opened = h.mirrors[0], []
        for _ in range(30):
            began = time.monotonic()
            getattr(mirror, kill)()
            mirror.start()
            opened.append(time_until(6, mirror.answers, 0.1))
            time.sleep(max(0, began + 6 - time.monotonic()))
        starts = [line.rpartition(" ")[2] for line in mirror.log().splitlines() if "redo starts at" in line]
    saw = f"seconds to open, by start: {opened}; replay began at {starts[1]} first, and at {starts[-1]} last"
    promise(any(opened[-4:]), saw)


def test_a_node_that_has_lost_its_owner_file_starts(new_lab):
    """docs/internals/spool-format.md says that the file is written again."""
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    bring_up(lab)
    assert_mirrored(h)
    refused = []
    for node in (h.sender, h.receivers[0], h.mirrors[0]):
        node.stop()
        owner = node.data_dir / "owner"
        saved = owner.read_bytes()
        owner.unlink()
        node.start()
        try:
            node.wait_for_state("live", timeout=40)
        except LabError:
            if node.running:
                raise
            refused.append(f"{node.role}: {node.log().splitlines()[-2:]}")
            print(node.role, sorted(path.name for path in node.data_dir.iterdir()))
            owner.write_bytes(saved)
            node.start()
            node.wait_for_state("live", timeout=40)
    promise(not refused, f"did not start: {refused}" if refused else "all three nodes started and are live")


def test_a_node_that_cannot_start_a_thread_goes_on(new_lab):
    """A mirror and a sender are at their limit of tasks for 7 s, during an audit."""
    lab = new_lab(FOR_SHORTAGES, mirrors=0, audit_mirrors=1)
    h = lab.historian
    bring_up(lab)
    mirror = h.mirrors[0]
    mirror.wait_for_state("live")
    audit = mirror.connect()
    audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
    nodes = [mirror, h.sender]
    usual = resource.getrlimit(resource.RLIMIT_NPROC)[0]
    usual = "unlimited" if usual == resource.RLIM_INFINITY else usual
    for node in nodes:
        set_limit(lab, node.pid, "nproc", 1, check=False)
    time.sleep(7)
    dead = [f"{node.name} ({node.log().splitlines()[-2].strip()})" for node in nodes if not node.running]
    for node in nodes:
        if node.running:
            set_limit(lab, node.pid, "nproc", usual, check=False)
    try:
        audit.execute("SELECT count(*) FROM pg_class")
        survived = True
    except psycopg.OperationalError:
        survived = False
    saw = (
        f"after 7 s at the limit, dead: {'; '.join(dead) or 'none'}. "
        f"The open audit {'went on' if survived else 'was ended'}"
    )
    promise(not dead and survived, saw)


BUFFERS = 32 * 128


def test_a_readers_open_cursors_do_not_crash_the_standby(new_lab):
    """It opens as many as the mirror has buffers."""
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    plant = h.primary
    plant.sql("CREATE USER bob PASSWORD 'secret' IN ROLE pgdiode_readers")
    plant.sql(
        "CREATE TABLE tags WITH (fillfactor = 10) AS SELECT i, repeat('x', 900) FROM generate_series(1,"
        " 9000) i"
    )
    plant.sql("CREATE INDEX ON tags (i)")
    plant.sql("VACUUM ANALYZE tags")
    bring_up(lab)
    mirror = h.mirrors[0]
    bystander, reader = mirror.connect(user="bob", password="secret"), mirror.connect()
    reader.execute("BEGIN")
    opened = 0
    try:
        for opened in range(1, BUFFERS + 100):
            query = f"SELECT * FROM tags WHERE i BETWEEN {opened} AND {opened + 2}"
            reader.execute(f"SAVEPOINT s; DECLARE c{opened} CURSOR FOR {query}; FETCH c{opened}; RELEASE s")
    except psycopg.Error:
        pass
    plant.sql("INSERT INTO readings (value) SELECT 1 FROM generate_series(1, 20000)")
    time.sleep(6)
    lost = ended(bystander)
    died = [line for line in mirror.log().splitlines() if "warning: the standby" in line]
    saw = f"after {opened} cursors, another role's idle connection: {lost or 'goes on'}; log: {died[:1]}"
    promise(not lost, saw)
