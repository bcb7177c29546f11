"""The sender costs the plant no failed command, no long wait, and no room without bound."""

import contextlib
import json
import random
import re
import signal
import time

import psycopg
import pytest
from small_labs import FOR_COMMANDS, FOR_PLANT, bring_up
from steps import add_standby, back_up, brief, filler, missed, time_until, within
from verdict import promise

from lab import copies, plant


TABLES = 8000


def awaits_a_login(primary):
    """A backend has the postmaster's title until its client has named a role."""
    primary.connect().close()  # The postmaster has then accepted all who came before.
    postmaster, *children = (title.strip() for title in primary.titles().values())
    return any(title == postmaster or " authentication" in title for title in children)


@pytest.mark.timed
def test_a_sender_that_freezes_in_a_querys_result_holds_up_no_command(new_lab, cleanup):
    """The result is larger than the socket's buffers. The plant then builds an index, drops a database and
    shuts down."""
    lab = new_lab(FOR_PLANT, mirrors=0)
    h = lab.historian
    with h.primary.connect() as c:
        c.execute("CREATE TABLE readings (tag int, value real)")
        c.execute("CREATE DATABASE unrelated")
        for first in range(0, TABLES, 500):
            c.execute(";".join(f"CREATE TABLE chunk_{i} (value real)" for i in range(first, first + 500)))
    h.primary.configure({"unix_socket_directories": h.primary.home})
    h.primary.restart()
    h.sender.configure(
        {"primary.conninfo": psycopg.conninfo.make_conninfo(h.primary.sender_dsn, host=str(h.primary.home))}
    )
    lab.start()
    copies.wait_until_sent(h)
    c = cleanup.enter_context(h.primary.connect())
    cleanup.callback(h.sender.resume)
    busy = (
        "SELECT count(*) FROM pg_stat_activity WHERE usename = 'pgdiode' AND state = 'active' AND"
        " backend_type = 'client backend'"
    )
    stuck = (
        "SELECT pid, wait_event, backend_xmin::text, left(regexp_replace(query, '\\s+', ' ', 'g'), 50) FROM"
        " pg_stat_activity WHERE usename = 'pgdiode' AND backend_type = 'client backend' AND state = 'active'"
    )
    for turn in range(12):
        h.sender.resume()
        c.execute(
            f"CREATE TABLE one_more_{turn} ()"
        )  # Any DDL has the sender read the readers' rights again.
        if not within(
            90, lambda: c.execute(busy + " AND query LIKE '%relrowsecurity%'").fetchone()[0], 0.001
        ):
            missed("the query was never seen to run")
        h.sender.pause(children=False)
        time.sleep(1)
        # A freeze can come too late, so six are tried. One that also catches a login does not count:
        # bugs/test_sender_frozen_in_a_login.py has that case.
        if (turn >= 5 or c.execute(busy).fetchone()[0]) and not awaits_a_login(h.primary):
            break
    else:
        pytest.fail("seven freezes in a row caught the sender in a login")
    time.sleep(1)
    print("frozen:", c.execute(stuck).fetchall())
    c.execute("SET statement_timeout = '30s'")
    took = {}
    for command in ("CREATE INDEX CONCURRENTLY ON readings (tag)", "DROP DATABASE unrelated"):
        began = time.monotonic()
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            c.execute(command)
        took[command] = round(time.monotonic() - began, 1)
    left = c.execute(stuck).fetchall()
    c.close()
    h.primary.send_signal(signal.SIGTERM)
    down = time_until(40, lambda: not h.primary.running)
    saw = (
        f"seconds, given up at 30: {took}; smart shutdown: {f'{down} s' if down else 'not done after 40 s'};"
        f" the sender's active connections: {left}"
    )
    promise(max(took.values()) < 5 and down, saw)


def test_the_slot_keeps_no_wal_without_bound_when_its_limit_is_lifted(new_lab):
    """max_slot_wal_keep_size is lifted under a running sender, and the plant writes 720 MB."""
    lab = new_lab(FOR_PLANT, primary_settings={"max_wal_size": "48MB", "max_slot_wal_keep_size": "400MB"})
    h = lab.historian
    bring_up(lab)
    copies.wait_until_sent(h)
    plant.reload(h.primary, max_slot_wal_keep_size=-1)
    time.sleep(3)
    for _ in range(12):
        filler(h, 60)
        time.sleep(2)
    for _ in range(3):
        time.sleep(4)
        h.primary.sql("CHECKPOINT")
    held = h.primary.value(
        "SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::bigint >> 20 FROM pg_replication_slots"
    )
    size = h.primary.value("SELECT sum(size)::bigint >> 20 FROM pg_ls_waldir()")
    saw = (
        f"after 720 MB of WAL the running sender's slot holds {held} MB, and pg_wal has {size} MB"
        f" (max_wal_size 48 MB); sender: {brief(h.sender)}"
    )
    promise(held < 400, saw)


WAL_SENDERS = 6
MINUTES = 3.5


@pytest.mark.long
def test_logins_to_a_locked_database_do_not_use_up_the_wal_senders(new_lab):
    """Logins wait while a database is copied or moved. The plant's own backup and standby must still get
    in."""
    lab = new_lab(
        FOR_PLANT, primary_settings={"max_wal_senders": WAL_SENDERS, "wal_retrieve_retry_interval": "500ms"}
    )
    h = lab.historian
    h.primary.sql("CREATE DATABASE old_years")
    with h.primary.connect(dbname="old_years") as c:
        c.execute("CREATE TABLE t AS SELECT generate_series(1, 1000000)")
    standby = add_standby(lab)
    bring_up(lab)
    copies.wait_until_sent(h)
    with h.primary.connect() as admin:
        p = h.primary
        time.sleep(12)
        # It stands for the lock that is held while a large database is copied or moved.
        admin.execute("BEGIN")
        admin.execute("ALTER DATABASE old_years RENAME TO older_years")
        waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'object'"

        def walsenders():
            return [title for title in p.titles().values() if "walsender" in title]

        for _ in range(int(MINUTES * 6)):
            time.sleep(10)
            print(p.value(waiting), "logins wait;", len(walsenders()), "WAL senders")
            if len(walsenders()) >= WAL_SENDERS:
                break
        backup = back_up(p, "nightly", check=False)
        standby.stop()
        time_until(80, lambda: len(walsenders()) >= WAL_SENDERS)
        plant.start(standby)
        back = time_until(
            15,
            lambda: p.value(
                "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'walreceiver'"
            ),
        )
        left = p.value(waiting)
        admin.execute("ROLLBACK")
        seen = (
            f"{left} of the sender's logins wait on the plant; pg_basebackup:"
            f" {backup.stderr.strip()[-90:] or 'done'}"
        )
        saw = f"{seen}; a restarted standby {'returned' if back else 'was refused for all of 15 s'}"
        promise(backup.returncode == 0 and back, saw)


@pytest.mark.long
def test_the_senders_visits_do_not_fail_a_forced_drop_database(new_lab):
    """For 100 s, an owner who is no superuser makes, fills and drops a scratch database."""
    lab = new_lab(FOR_PLANT, mirrors=0)
    h = lab.historian
    h.primary.sql("CREATE ROLE job LOGIN CREATEDB PASSWORD 'job'")
    h.primary.sql("ALTER SYSTEM SET autovacuum = off")
    h.primary.sql("SELECT pg_reload_conf()")
    lab.start()
    copies.wait_until_sent(h)
    failed, slow, tries, until_time = [], 0, 0, time.monotonic() + 100
    with h.primary.connect(user="job", password="job") as job:
        while time.monotonic() < until_time and not failed:
            tries += 1
            job.execute("CREATE DATABASE scratch")
            with h.primary.connect(user="job", password="job", dbname="scratch") as c:
                c.execute("CREATE TABLE t AS SELECT generate_series(1, 1000)")
            time.sleep(random.random() * 0.5)
            began = time.monotonic()
            try:
                job.execute("DROP DATABASE scratch WITH (FORCE)")
            except psycopg.Error as error:
                failed.append(str(error).splitlines()[0])
                job.execute("DROP DATABASE scratch")
            slow = max(slow, time.monotonic() - began)
    saw = f"{len(failed)} of {tries} drops failed: {sorted(set(failed))}; the slowest took {slow:.1f} s"
    promise(not failed, saw)


SECONDS = 10


def test_disclose_tells_how_often_the_sender_commits(new_lab):
    """It commits most beside a synchronous standby."""
    lab = new_lab(
        FOR_COMMANDS, mirrors=0, primary_settings={"max_wal_size": "256MB", "wal_keep_size": "64MB"}
    )
    h = lab.historian
    bring_up(lab)
    standby = add_standby(lab)
    standby.become_synchronous()
    h.sender.wait_for_state("live")
    told = " ".join(json.loads(h.sender.run("disclose", "--json").stdout)["written_to_the_plant"])
    most = int(re.search(r"(\d+) a second", told)[1])
    h.primary.sql("CREATE TABLE readings (n int)")
    start, began = h.primary.lsn(), time.monotonic()
    with h.primary.connect() as connection:
        while time.monotonic() < began + SECONDS:
            connection.execute("INSERT INTO readings VALUES (1)")
            time.sleep(0.002)
    end, took = h.primary.lsn(), time.monotonic() - began
    wal = ["--path", h.primary.home / "data/pg_wal", "--start", start, "--end", end]
    dump = lab.site.run([h.primary.bin_dir / "pg_waldump", *wal, "--rmgr=LogicalMessage"], check=False).stdout
    rate = dump.count('prefix "pgdiode"') / took
    saw = f"disclose says at most {most} commits a second, and the sender made {rate:.0f}"
    promise(rate <= 1.1 * most, saw)
