"""Which readers may hold up a plant's change, and when they are ended for it."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from hub_tools import change, hub_over, outcome, waiting_query
from steps import ask, repeating, within
from verdict import open_bug, promise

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


@open_bug("all the SQL files run again for one lost view, so its table waits for readers of any of them")
def test_a_query_of_a_local_table_holds_up_no_change_of_other_tables(lab, hub, calendar_and_view):
    query = "SELECT max(value) FROM readings, fresh"
    with waiting_query(hub, "SELECT pg_sleep(600) FROM corporate.calendar"):
        change(lab, "ALTER TABLE readings ALTER value TYPE bigint")
        change(lab, "CREATE TABLE fresh AS SELECT 1 AS id")
        promise(within(15, lambda: hub.value(query), 0.5), ask(hub, query))


@open_bug("a change gives up its place in the lock's queue after 500 ms, so newer queries get in")
def test_queries_that_begin_after_a_change_do_not_hold_it_up(lab, hub):
    report = "SELECT pg_sleep(8) FROM (SELECT count(*) FROM readings) c"
    sleepers = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    query = "SELECT count(note) FROM readings"
    with ThreadPoolExecutor(12) as pool, repeating(lambda: pool.submit(hub.sql, report), 1):
        wait_for(lambda: len(hub.admin.sql(sleepers)) > 2, "the reports to overlap", interval=0.2)
        change(lab, "ALTER TABLE readings ADD note text")
        promise(within(15, lambda: hub.sql(query), 0.5), ask(hub, query))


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


@open_bug("the SQL files run again, and no lock guards a function that a query uses")
def test_a_query_keeps_a_files_function_while_a_plant_changes_a_table(lab, hub):
    (hub.sql_dir / "shared.sql").write_text(
        """CREATE SCHEMA corporate; CREATE FUNCTION corporate.is_high(value int) RETURNS bool
        LANGUAGE plpgsql AS 'BEGIN RETURN value > 50; END'"""
    )
    hub.reload()
    function = "SELECT 'corporate.is_high'::regproc::oid"
    before = hub.value(function)
    # A backend learns of changes to its catalog when it opens a table.
    query = "SELECT corporate.is_high(length(pg_advisory_lock(77)::text) + pg_relation_size('pg_am')::int)"
    with hub.admin.connect() as gate:
        gate.execute("SELECT pg_advisory_lock(77)")
        with waiting_query(hub, query, "advisory") as answer:
            change(lab, "ALTER TABLE readings ADD note text")
            within(45, lambda: hub.value(function) != before)
            gate.execute("SELECT pg_advisory_unlock(77)")
            promise(answer.result(60) == [(True,)], answer.result())
