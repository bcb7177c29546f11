"""The sender freezes while a base copy asks about a stray file, in a database that its owner then drops."""

import contextlib

import psycopg
import pytest
from small_labs import FOR_READERS
from steps import missed, within
from verdict import promise

from lab import wait_for

WAITS = "SELECT pid FROM pg_locks WHERE NOT granted AND relation = 'pg_locks'::regclass"


@pytest.mark.long
def test_a_forced_drop_outwaits_a_frozen_question(new_lab, cleanup):
    lab = new_lab(FOR_READERS, mirrors=0)
    primary, sender = lab.historian.primary, lab.historian.sender
    primary.sql("CREATE ROLE tester LOGIN PASSWORD 'tester'")
    primary.sql("CREATE DATABASE trial OWNER tester")
    oid = primary.value("SELECT oid FROM pg_database WHERE datname = 'trial'")
    (primary.data_dir / f"base/{oid}/999999").symlink_to("PG_VERSION")
    owner = cleanup.enter_context(primary.connect(user="tester", password="tester"))
    with contextlib.closing(primary.connect(dbname="trial")) as inside:
        inside.execute("BEGIN; LOCK pg_locks")  # The visit then lasts a second.
        superuser = inside.info.backend_pid
        lab.start()
        if not within(30, lambda: owner.execute(WAITS).fetchone(), 0.02):
            missed("no visit was seen")
        cleanup.enter_context(sender.frozen())
        if not owner.execute(WAITS).fetchone():
            missed("the visit was over")
    wait_for(lambda: not primary.sql("SELECT FROM pg_stat_activity WHERE pid = %s", superuser), "it to leave")
    try:
        owner.execute("DROP DATABASE trial WITH (FORCE)")
    except (psycopg.errors.InsufficientPrivilege, psycopg.errors.ObjectInUse) as error:
        promise(False, str(error))
