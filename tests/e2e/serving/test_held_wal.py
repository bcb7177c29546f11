"""No guard holds WAL back for something that only that WAL can bring."""

import contextlib
import threading
import time

import psycopg
import pytest
from small_labs import FOR_READERS, FOR_RECORDER, FOR_REPLAY, bring_up
from steps import add_readings, ask, brief, repeating, serving, time_until, within
from verdict import BrokenPromise, promise


def test_an_audit_mirror_replays_vacuum_full(new_lab, cleanup):
    """The plant is busy, and the mirror has no reader."""
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    h = lab.historian
    add_readings(h)
    bring_up(lab)
    plant = cleanup.enter_context(h.primary.connect())
    with repeating(lambda: plant.execute("INSERT INTO readings (value) VALUES (random())"), 0.005):
        mirror = h.mirrors[0]
        for number in range(1, 101):
            h.primary.sql("VACUUM FULL")
            replayed = f"SELECT pg_last_wal_replay_lsn() >= '{h.primary.lsn()}'"
            if not within(90, lambda: ask(mirror, replayed)[0]):
                status = mirror.status()
                raise BrokenPromise(
                    f"90 s after VACUUM FULL number {number} the mirror is {status['state']} "
                    f"({status.get('reason')}), {status.get('lag_seconds')} s behind; a reader gets: "
                    f"{ask(mirror)[1]}"
                )
        print("the audit mirror replayed 100 of them")


@pytest.mark.long
def test_vacuum_full_does_not_stall_live_mirrors(new_lab, cleanup):
    """The plant is busy and has 365 partitions, and the mirrors have no reader."""
    lab = new_lab(FOR_RECORDER, mirrors=2)
    h = lab.historian
    h.primary.sql("CREATE TABLE readings (tag int, day int, value float8, note text) PARTITION BY LIST (day)")
    h.primary.sql(
        "; ".join(f"CREATE TABLE readings_{i} PARTITION OF readings FOR VALUES IN ({i})" for i in range(365))
    )
    bring_up(lab)
    plant = cleanup.enter_context(h.primary.connect())
    lags = {mirror.name: 0 for mirror in h.mirrors}

    def watch():
        for mirror in h.mirrors:
            lags[mirror.name] = max(lags[mirror.name], round(mirror.status().get("lag_seconds") or 0, 1))

    with repeating(lambda: plant.execute("UPDATE r_head SET n = n + 1"), 0.002), repeating(watch, 0.1):
        for times in range(1, 31):
            h.primary.sql("VACUUM FULL")
            time.sleep(3)
            time_until(60, lambda: all(map(serving, h.mirrors)))
            if max(lags.values()) > 4.5:
                break
    restarts = [
        line.partition("warning: ")[2]
        for mirror in h.mirrors
        for line in mirror.log().splitlines()
        if "restarting the standby" in line
    ]
    saw = (
        f"after VACUUM FULL number {times} the worst lags were {lags} s; {len(restarts)} restarts"
        f" {restarts[:1]}"
    )
    promise(max(lags.values()) <= 4.5, saw)


SEGMENT = 16 << 20


def inserted(primary):
    return int(primary.value("SELECT pg_current_wal_insert_lsn() - '0/0'"))


def write_until(primary, target):
    while inserted(primary) < target:
        primary.sql("INSERT INTO readings SELECT n, repeat('x', 100) FROM generate_series(1, 2000) n")


@pytest.mark.parametrize("restart", [False, True], ids=["file_copy", "restart"])
def test_a_prepared_transaction_does_not_stop_restartpoints(new_lab, restart):
    """It is prepared in the segment after one in whose last quarter a restartpoint ended. Then the plant
    copies a database, or restarts."""
    tables = (
        "CREATE TABLE readings (n int, note text) WITH (autovacuum_enabled = off); CREATE TABLE orders (n"
        " int)"
    )
    lab = new_lab(FOR_REPLAY, primary_settings={"max_prepared_transactions": 10})
    h = lab.historian
    h.primary.sql(tables)
    bring_up(lab)
    plant, (mirror,) = h.primary, h.mirrors

    def redo(server):
        return server.value("SELECT redo_lsn::text FROM pg_control_checkpoint()")

    # An ordinary checkpoint, 80% into a segment. The mirror follows it by itself.
    segment = (inserted(plant) // SEGMENT + 1) * SEGMENT
    write_until(plant, segment + SEGMENT * (0.8))
    plant.sql("CHECKPOINT")
    assert within(120, lambda: redo(mirror) == redo(plant)), "no restartpoint"
    time.sleep(2)

    write_until(plant, segment + SEGMENT * 1.2)
    plant.sql("BEGIN; INSERT INTO orders VALUES (1); PREPARE TRANSACTION 'order-1'")
    write_until(plant, segment + SEGMENT * 2.2)
    h.sync()
    time.sleep(2)

    if restart:
        with mirror.connect() as reader:
            plant.restart()
            plant.sql("COMMIT PREPARED 'order-1'")
            seen = within(60, lambda: mirror.value("SELECT count(*) FROM orders"))
            try:
                reader.execute("SELECT 1")
                ended = None
            except psycopg.Error as error:
                ended = str(error).splitlines()[0]
        lines = [line for line in mirror.log().splitlines() if "two-phase" in line]
        promise(seen and not ended, f"an idle reader's session: {ended or 'goes on'}; log: {lines[-1:]}")
        return

    by_copy = " STRATEGY file_copy" if int(plant.value("SHOW server_version_num")) >= 150000 else ""
    plant.sql("CREATE DATABASE reports" + by_copy)
    plant.sql("COMMIT PREPARED 'order-1'")
    began = time.monotonic()
    seen = within(120, lambda: mirror.value("SELECT count(*) FROM orders"))
    lines = [line for line in mirror.log().splitlines() if "two-phase" in line]
    saw = (
        f"the commit is {'visible' if seen else 'NOT visible'} after {time.monotonic() - began:.0f} s; "
        f"the mirror is {brief(mirror)}; {len(lines)} errors in its log {lines[-1:]}"
    )
    promise(seen, saw)


WAIT = 30


def test_an_audit_keeps_no_table_locked_that_it_never_touched(new_lab):
    """It begins between two locks of one short transaction of the plant."""
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE TABLE events AS SELECT 1 AS id")
    bring_up(lab)
    plant, mirror = h.primary, h.mirrors[0]
    audit = mirror.connect()

    def begin_audit():
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        audit.execute("SELECT count(*) FROM events")

    with plant.connect() as migration, migration.transaction():
        migration.execute("ALTER TABLE readings ADD COLUMN quality int")
        time.sleep(2)
        begin_audit()
        migration.execute("CREATE TABLE qualities (id int)")
    time.sleep(3)
    rows, error = ask(mirror, options=f"-c statement_timeout={WAIT}s")
    assert audit.execute("SELECT count(*) FROM events").fetchone() == (1,)
    saw = f"the plant has committed; another reader's count of 100 rows, given {WAIT} s: {error or rows}"
    promise(rows is not None, saw)


STAGE = "TRUNCATE batch"
BATCH = f"BEGIN; {STAGE}; INSERT INTO batch VALUES (1); INSERT INTO readings (value) TABLE batch; COMMIT"
PATIENCE = 60


def test_an_audit_mirror_catches_up_while_the_plant_truncates_temporary_tables(new_lab):
    """Three writers stage each small batch in one, and an audit of 15 s has just ended."""
    lab = new_lab(FOR_READERS, audit_mirrors=1)
    h = lab.historian
    add_readings(h)
    bring_up(lab)
    stop, batches = threading.Event(), []
    live, mirror = h.mirrors

    def write():
        with h.primary.connect() as connection:
            connection.execute("CREATE TEMP TABLE batch (value float8)")
            while not stop.wait(0.004):
                connection.execute(BATCH)
                batches.append(time.monotonic())

    def lag(node):
        return node.status().get("lag_seconds") or 999

    threads = [threading.Thread(target=write) for _ in range(3)]
    for thread in threads:
        thread.start()
    try:
        with mirror.connect() as audit:
            audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            audit.execute("SELECT count(*) FROM readings")
            h.primary.sql("CREATE TABLE tomorrow (a int)")  # Replay now waits for the audit.
            time.sleep(15)
        began, before = time.monotonic(), lag(mirror)
        caught_up = within(PATIENCE, lambda: lag(mirror) < 3)
        saw = (
            f"at {len(batches) / (batches[-1] - batches[0]):.0f} batches a second, the audit mirror was"
            f" {before:.1f} s behind as the audit ended and {lag(mirror):.1f} s behind"
            f" {time.monotonic() - began:.0f} s later; the live mirror is {lag(live):.1f} s behind"
        )
        promise(caught_up, saw)
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def test_an_audit_mirror_that_restarts_with_no_receiver_opens(new_lab):
    """Its replay was waiting for an audit, and its machine's memory vouches for it."""
    lab = new_lab(FOR_RECORDER, mirrors=0, audit_mirrors=1)
    h = lab.historian
    h.primary.sql("CREATE TABLE a (i int)")
    bring_up(lab)
    audit = h.mirrors[0]
    with contextlib.suppress(psycopg.OperationalError), audit.connect() as auditor:
        auditor.execute("BEGIN; SELECT count(*) FROM r_kv")
        h.primary.sql("TRUNCATE a")
        time.sleep(4)
        h.receivers[0].stop()
        time.sleep(2)
        audit.stop()
    audit.start()
    opened = time_until(45, audit.answers, 0.2)
    because = audit.status().get("closed_because")
    promise(opened, f"it opened after {opened} s" if opened else f"it is still closed after 45 s: {because}")
