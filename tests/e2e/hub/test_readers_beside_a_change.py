"""Which readers may hold up a plant's change, and when they are ended for it."""

import threading
from contextlib import closing

import pytest
from hub_tools import change, hub_over, outcome, waiting_query
from steps import ask, ended, repeating, within
from verdict import promise

from lab import Options, wait_for


@pytest.fixture(scope="module")
def lab(create_plant):
    return create_plant()


@pytest.fixture(scope="module")
def shared_hub(lab):
    with hub_over({"north": lab}, Options.pg_bin, allow_stale=True) as hub:
        yield hub


@pytest.fixture(autouse=True)
def readings(lab, hub):
    change(lab, "DROP TABLE IF EXISTS readings, fresh")
    change(lab, "CREATE TABLE readings AS SELECT generate_series(1, 10000) AS id, 1 AS value")
    hub.reload()


@pytest.fixture
def calendar_and_view(readings, hub):
    (hub.sql_dir / "shared.sql").write_text(
        """CREATE SCHEMA corporate; CREATE TABLE corporate.calendar AS SELECT 1 AS day;
        CREATE VIEW corporate.newest AS SELECT max(id) FROM readings"""
    )
    hub.reload()


def test_a_change_that_waits_for_the_files_holds_up_no_other(lab, hub, calendar_and_view):
    with waiting_query(hub, "SELECT pg_sleep(600) FROM corporate.calendar") as answer:
        change(lab, "ALTER TABLE readings ALTER value TYPE bigint")
        change(lab, "CREATE TABLE fresh AS SELECT 1 AS id")
        promise(within(60, lambda: hub.value("TABLE fresh"), 0.5), ask(hub, "TABLE fresh"))
        assert hub.value("TABLE corporate.newest") == 10000
        assert not answer.done()
    query = "SELECT max(value) FROM readings, corporate.newest"
    promise(within(60, lambda: hub.value(query), 0.5), ask(hub, query))


def test_a_query_of_a_local_table_holds_up_no_change_of_other_tables(lab, hub, calendar_and_view):
    query = "SELECT max(value) FROM readings, fresh"
    with waiting_query(hub, "SELECT pg_sleep(600) FROM corporate.calendar"):
        change(lab, "ALTER TABLE readings ALTER value TYPE bigint")
        change(lab, "CREATE TABLE fresh AS SELECT 1 AS id")
        promise(within(60, lambda: hub.value(query), 0.5), ask(hub, query))


def test_a_query_of_a_table_holds_up_no_change_of_it_and_keeps_its_answer(lab, hub, calendar_and_view):
    report = """SELECT max FROM corporate.newest WHERE pg_advisory_xact_lock(78)::text = ''
                UNION ALL SELECT count(value) FROM readings"""
    with hub.admin.connect() as gate:
        gate.execute("SELECT pg_advisory_lock(78)")
        with waiting_query(hub, report, "advisory") as answer:
            change(lab, "ALTER TABLE readings ADD note text")
            hub.reload()
            assert hub.sql("SELECT count(note), max(max) FROM readings, corporate.newest") == [(0, 10000)]
            gate.execute("SELECT pg_advisory_unlock(78)")
            assert answer.result(60) == [(10000,), (10000,)]
    wait_for(lambda: not hub.admin.sql("TABLE pgdiode.set_aside"), "the former table to go", interval=0.2)


def test_an_idle_transaction_that_holds_up_the_files_is_ended(lab, hub):
    (hub.sql_dir / "shared.sql").write_text("CREATE TABLE copied (LIKE readings)")
    hub.reload()
    with closing(hub.session()) as idle:
        idle.execute("BEGIN; TABLE copied")
        change(lab, "ALTER TABLE readings ADD note text")
        assert within(60, lambda: hub.sql("SELECT count(note) FROM copied"), 0.5)
        assert ended(idle)


@pytest.mark.long
def test_a_cursor_that_is_being_fetched_is_not_taken_for_idle(lab, hub):
    is_old = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND xact_start < now() - interval '6 s'"
    with hub.session() as session:
        pid, failed = session.info.backend_pid, threading.Event()
        session.execute("BEGIN; DECLARE export CURSOR FOR SELECT id FROM readings; FETCH export")
        with repeating(lambda: isinstance(outcome(session, "FETCH export"), list) or failed.set(), 0.1):
            wait_for(lambda: hub.admin.sql(is_old, pid), "the export to have run for a while", interval=0.5)
            change(lab, "ALTER TABLE readings ADD note text")
            promise(not failed.wait(45), "whether the export's session went on")


def test_a_query_keeps_a_files_function_while_a_plant_changes_a_table(lab, hub):
    (hub.sql_dir / "shared.sql").write_text(
        """CREATE SCHEMA corporate; CREATE FUNCTION corporate.is_high(value int) RETURNS bool
        LANGUAGE plpgsql AS 'BEGIN RETURN value > 50; END';
        CREATE TABLE corporate.copied (LIKE readings)"""
    )
    hub.reload()
    # A backend learns of changes to its catalog when it opens a table.
    query = "SELECT corporate.is_high(length(pg_advisory_lock(77)::text) + pg_relation_size('pg_am')::int)"
    with hub.admin.connect() as gate:
        gate.execute("SELECT pg_advisory_lock(77)")
        with waiting_query(hub, query, "advisory") as answer:
            change(lab, "ALTER TABLE readings ADD note text")
            hub.wait_until(lambda status: "must run again" in str(status["warnings"]), "be held up")
            gate.execute("SELECT pg_advisory_unlock(77)")
            promise(answer.result(60) == [(True,)], answer.result())
    promise(
        within(60, lambda: hub.sql("SELECT count(note) FROM corporate.copied"), 0.5), "the files' next run"
    )
