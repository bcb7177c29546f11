"""The sender keeps no owner from dropping a database."""

import contextlib
import os
import signal

import psycopg
import pytest
from kits.clients import KEEPERS
from small_labs import FOR_READERS, bring_up
from steps import repeating, within
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize("seconds", [5, 0])
def test_an_owner_who_repeats_a_forced_drop_succeeds(new_lab, seconds):
    lab = new_lab(FOR_READERS, config={"sender": {"primary.keep_old_rows_s": seconds}})
    primary = lab.historian.primary
    primary.sql("CREATE ROLE tester")
    primary.sql("CREATE DATABASE trial OWNER tester")
    bring_up(lab)
    wait_for(lambda: not seconds or primary.value(KEEPERS), "the sender to keep old rows", 120)
    errors = []
    with primary.connect() as owner:
        owner.execute("SET ROLE tester")

        def drop():
            try:
                return owner.execute("DROP DATABASE trial WITH (FORCE)")
            except psycopg.errors.InsufficientPrivilege as error:
                errors.append(str(error))
                return None

        dropped = within(15, drop, 0.5)
    promise(dropped, f"{len(errors)} tries failed: {set(errors)}")


def test_old_rows_are_kept_only_for_a_while_and_not_by_a_frozen_sender(new_lab):
    lab = new_lab(FOR_READERS, mirrors=0, config={"sender": {"primary.keep_old_rows_s": 1}})
    primary, sender = lab.historian.primary, lab.historian.sender
    lab.start()
    for _ in range(3):
        xid = primary.value("SELECT pg_current_xact_id()::text")
        passed = f"SELECT FROM pg_replication_slots WHERE xmin::text::bigint > {xid}"
        wait_for(
            lambda passed=passed: primary.value(f"SELECT EXISTS ({passed})"), "older rows to be let go", 60
        )
    os.kill(sender.pid, signal.SIGSTOP)
    try:
        wait_for(lambda: not primary.value(KEEPERS), "the frozen sender's hold to lapse", 60)
    finally:
        os.kill(sender.pid, signal.SIGCONT)
    wait_for(lambda: primary.value(KEEPERS), "the sender to keep old rows again", 120)
    primary.restart()


def test_a_forced_drop_that_meets_a_visit_succeeds(new_lab):
    lab = new_lab(FOR_READERS, mirrors=0)
    primary = lab.historian.primary
    primary.sql("CREATE ROLE tester LOGIN PASSWORD 'tester'")
    primary.sql("CREATE DATABASE trial OWNER tester")
    with primary.connect(dbname="trial") as admin:
        admin.execute(
            "CREATE FUNCTION delay() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'LOCK pg_extension'"
        )
    visits = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'pgdiode' AND datname = 'trial'"
    login = {"user": "tester", "password": "tester"}
    inside = primary.connect(dbname="trial", **login)
    with contextlib.closing(inside), primary.connect(**login) as owner:
        inside.execute("BEGIN; SELECT delay()")  # The visit then lasts a second.
        lab.start()
        wait_for(lambda: primary.value(visits), "the sender's visit", 120)
        try:
            owner.execute("DROP DATABASE trial WITH (FORCE)")
        except psycopg.errors.InsufficientPrivilege as error:
            promise(False, str(error))


@pytest.mark.parametrize(("visitor", "catalog"), [("disclose", "pg_user_mapping"), ("copy", "pg_locks")])
def test_nor_does_disclose_or_a_copys_question_about_a_stray_file_fail_one(
    new_lab, cleanup, visitor, catalog
):
    lab = new_lab(FOR_READERS, mirrors=0)
    h = lab.historian
    h.primary.sql("CREATE ROLE tester LOGIN PASSWORD 'tester'")
    h.primary.sql("CREATE DATABASE trial OWNER tester")
    with h.primary.connect(dbname="trial") as admin:
        admin.execute(
            f"CREATE FUNCTION delay() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'LOCK {catalog}'"
        )
    oid = h.primary.value("SELECT oid FROM pg_database WHERE datname = 'trial'")
    (h.primary.data_dir / f"base/{oid}/999999").symlink_to("PG_VERSION")
    login = {"user": "tester", "password": "tester"}
    inside = cleanup.enter_context(contextlib.closing(h.primary.connect(dbname="trial", **login)))
    owner = cleanup.enter_context(h.primary.connect(**login))
    inside.execute("BEGIN; SELECT delay()")  # The visit then lasts a second.
    if visitor == "copy":
        lab.start()
    else:
        cleanup.enter_context(repeating(lambda: h.sender.run("disclose", check=False), 0.1))
    waits = f"SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = '{catalog}'::regclass"
    wait_for(lambda: owner.execute(waits).fetchone()[0], "the visit", 120)
    try:
        owner.execute("DROP DATABASE trial WITH (FORCE)")
    except psycopg.errors.InsufficientPrivilege as error:
        promise(False, str(error))
