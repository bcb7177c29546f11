"""Readers who have done nothing wrong lose their query, their session or their mirror."""

import contextlib
import shutil
import time
from pathlib import Path

import psycopg
from kits.clients import KEEPERS
from kits.rights import ALICE, postgres_from
from kits.zone_files import fact, own_copy
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, brief, ended, missed, within
from verdict import promise

from lab import wait_for


def begin(session, table):
    try:
        session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM {table}")
    except psycopg.OperationalError as error:
        missed(f"the transaction did not begin: {error}")


def test_keeping_old_rows_spares_a_query_in_any_database(new_lab):
    lab = new_lab(FOR_READERS, config={"sender": {"primary.keep_old_rows_s": 30}})
    h = lab.historian
    h.primary.sql("CREATE DATABASE works")
    with h.primary.connect(dbname="works") as plant:
        plant.execute("CREATE TABLE latest AS SELECT generate_series(1, 100) AS value")
        bring_up(lab)
        wait_for(lambda: h.primary.value(KEEPERS), "the sender to keep old rows", 120)
        with contextlib.closing(h.mirrors[0].connect(dbname="works")) as reader:
            begin(reader, "latest")
            for _ in range(4):
                plant.execute("UPDATE latest SET value = value + 1")
                plant.execute("VACUUM (TRUNCATE false) latest")
                time.sleep(0.5)
            h.sync(120)
            why = within(2, lambda: ended(reader))
    promise(not why, f"the reader's transaction: {why}")


def test_an_audit_that_began_under_a_lock_of_the_plants_is_not_ended(new_lab):
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE TABLE meters (n int); CREATE TABLE bills (n int)")
    bring_up(lab)
    locked = "SELECT count(*) FROM pg_locks WHERE relation = 'meters'::regclass AND granted"
    with h.primary.connect() as plant:
        plant.execute("BEGIN; TRUNCATE meters")
        if not within(15, lambda: mirror.value(locked)):
            missed("the lock was not replayed")
        with contextlib.closing(mirror.connect(options="-c statement_timeout=20s")) as audit:
            begin(audit, "bills")
            plant.execute("TRUNCATE bills; COMMIT")
            try:
                audit.execute("SELECT FROM meters")
                why = None
            except psycopg.Error as error:
                why = str(error)
    promise(not why, f"the audit: {why}")


def test_a_function_that_writes_a_file_ends_nobody_elses_session(new_lab):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(
        """CREATE FUNCTION report() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('COPY (SELECT 1) TO %L', current_setting('data_directory') || '/report.csv'); END $$"""
    )
    bring_up(lab)
    with contextlib.closing(mirror.connect()) as bystander:
        failure = ask(mirror, "SELECT report()")[1]
        why = within(5, lambda: ended(bystander))
    promise(not why, f"the caller gets: {failure}; the bystander: {why}")


def test_a_login_trigger_that_records_addresses_still_halts_a_mirror(new_lab):
    """It writes, so it refuses every reader."""
    lab = new_lab(FOR_READERS, pg_bin=postgres_from(17))
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(
        """CREATE TABLE logins (address inet);
        CREATE FUNCTION record() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
            IF session_user = 'reader' THEN INSERT INTO public.logins VALUES (inet_client_addr()); END IF;
        END $$;
        CREATE EVENT TRIGGER record ON login EXECUTE FUNCTION record()"""
    )
    lab.start()
    assert "read-only transaction" in mirror.wait_for_state("halted", timeout=120)["reason"]


def test_a_login_trigger_that_refuses_local_connections_halts_no_mirror(new_lab):
    lab = new_lab(FOR_READERS, pg_bin=postgres_from(17))
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_readings(h)
    h.primary.sql(
        """CREATE FUNCTION by_network() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            IF inet_client_addr() IS NULL THEN RAISE 'connect over the network'; END IF;
        END $$;
        CREATE EVENT TRIGGER by_network ON login EXECUTE FUNCTION by_network()"""
    )
    lab.start()
    mirror.wait_for_state("live", "halted", timeout=120)
    halted = within(10, lambda: mirror.status().get("state") == "halted")
    promise(not halted, f"{brief(mirror)}, and a reader gets {ask(mirror)}")


def test_a_reader_with_an_md5_password_is_let_in_or_told_why_not(new_lab):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_readings(h)
    h.primary.sql(
        "SET password_encryption = md5; CREATE USER alice PASSWORD 'secret' IN ROLE pgdiode_readers"
    )
    bring_up(lab)

    def seen():
        return f"{ask(mirror, **ALICE)}, with the warnings {mirror.status().get('warnings')}"

    named = within(8, lambda: ask(mirror, **ALICE)[0] or "MD5" in seen().upper() or "SCRAM" in seen(), 1)
    promise(named, f"alice gets {seen()}")


def test_a_mirror_whose_postgres_is_replaced_under_it_answers_or_says_so(new_lab, monkeypatch):
    """Another library stands in for a newer release's PL/pgSQL, which the running server cannot use."""
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
    libraries = own_copy(mirror, Path(fact(h.primary, "PKGLIBDIR")), monkeypatch)
    bring_up(lab)
    (libraries / "plpgsql.so").unlink()
    shutil.copy(libraries / "dict_snowball.so", libraries / "plpgsql.so")

    def noticed():
        status = mirror.status()
        return status and (status["state"] != "live" or status["warnings"])

    sound = within(12, lambda: ask(mirror, "SELECT one()")[0] or noticed(), 0.5)
    promise(sound, f"{brief(mirror)}, and a reader gets {ask(mirror, 'SELECT one()')}")


def test_an_update_of_postgres_restarts_the_standby(new_lab, monkeypatch):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    libraries = own_copy(mirror, Path(fact(h.primary, "PKGLIBDIR")), monkeypatch)
    bring_up(lab)
    started = "SELECT pg_postmaster_start_time()"
    before = mirror.value(started)
    shutil.copy(libraries / "plpgsql.so", libraries / "next")
    (libraries / "next").rename(libraries / "plpgsql.so")
    mirror.wait_until(lambda status: "plpgsql.so has changed" in str(status["warnings"]), "name the file")
    wait_for(lambda: ask(mirror, started)[0] not in (None, before), "the standby to restart", 60)
    mirror.wait_until(lambda status: status["state"] == "live" and not status["warnings"], "be well", 60)


def test_a_build_without_lz4_names_the_database_that_needs_it(new_lab):
    """A change to the catalog stands in for a plant whose build has it."""
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE TABLE notes (note text)")
    h.primary.sql("UPDATE pg_attribute SET attcompression = 'l' WHERE attname = 'note'")
    bring_up(lab)
    if "--with-lz4" in fact(h.primary, "CONFIGURE"):
        assert "lz4" not in str(mirror.status()["warnings"])
    else:
        mirror.wait_until(lambda status: "compressed with lz4" in str(status["warnings"]), "name the cause")


def test_keeping_old_rows_lets_a_database_be_dropped(new_lab):
    lab = new_lab(FOR_READERS, config={"sender": {"primary.keep_old_rows_s": 30}})
    plant = lab.historian.primary
    plant.sql("CREATE DATABASE works")
    bring_up(lab)
    wait_for(lambda: plant.value(KEEPERS), "the sender to keep old rows", 60)
    plant.sql("DROP DATABASE works")
