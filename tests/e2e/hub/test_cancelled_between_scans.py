"""Replay on a live mirror cancels a statement's transaction between two of its scans."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, outcome, rows
from verdict import promise

from lab import wait_for

pytestmark = needs_hub

_RESCANS = "SELECT (SELECT sum(n) FROM tags WHERE id = g) FROM generate_series(1, 9) g"
_TOTAL = "sum((SELECT sum(n) FROM tags WHERE id = g))"
_HOLDERS = "SELECT pid FROM pg_locks WHERE relation = 'tags'::regclass"
_AT_THE_GATE = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"


@pytest.fixture(scope="module")
def site(create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE tags AS SELECT id, 1 AS n FROM generate_series(1, 9) id")
    lab.historian.primary.sql("CREATE TABLE latest AS SELECT 1 AS n")
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        yield lab, hub


@pytest.fixture
def alice(site):
    lab, hub = site
    change(lab, "UPDATE tags SET n = 1")
    with hub.session() as session:
        session.execute(f"BEGIN; DECLARE sums CURSOR FOR {_RESCANS}")
        assert rows(session, "FETCH 6 sums") == [(1,)] * 6
        yield session


def cancel_by_replay(lab, holders=_HOLDERS):
    def cancelled():
        change(lab, "UPDATE latest SET n = n + 1")
        change(lab, "VACUUM latest")
        return not lab.historian.mirrors[0].sql(holders)

    wait_for(cancelled, "replay to cancel the statement's transaction", 120)


def test_rescans_outlast_the_removal_of_rows_that_they_do_not_read(site, alice):
    for _ in range(3):
        cancel_by_replay(site[0])
        got = outcome(alice, "FETCH sums")
        promise(got == [(1,)], got)


@pytest.mark.parametrize("scan", [1, 3, 6])
def test_a_statement_fails_if_an_earlier_scan_would_now_give_other_rows(site, alice, scan):
    change(site[0], f"UPDATE tags SET n = 2 WHERE id IN ({scan}, 7)")
    cancel_by_replay(site[0])
    with fails("40001", 'historian "north" could not finish'):
        alice.execute("FETCH sums")


def after_a_lost_moment(site, targets):
    """The outcome of a statement whose first six scans have become void."""
    lab, hub = site
    change(lab, "UPDATE tags SET n = 1")
    query = f"""SELECT {targets} FROM generate_series(1, 9) g
        WHERE g <> 7 OR pg_advisory_xact_lock(g)::text = ''"""
    with ThreadPoolExecutor(1) as pool, hub.session() as reader, hub.session() as gate:
        reader.execute("CREATE TEMP SEQUENCE numbers")
        gate.execute("SELECT pg_advisory_lock(7)")
        answer = pool.submit(outcome, reader, query)
        wait_for(lambda: rows(gate, _AT_THE_GATE), "six scans", 120)
        change(lab, "UPDATE tags SET n = 2 WHERE id IN (1, 7)")
        cancel_by_replay(lab)
        gate.execute("SELECT pg_advisory_unlock(7)")
        return answer.result()


def test_a_statement_that_has_sent_no_row_outlasts_a_change_of_its_rows(site):
    got = after_a_lost_moment(site, _TOTAL)
    right = got in ([(9,)], [(11,)])
    assert right or got.sqlstate == "40001", got
    promise(right, got)


def test_a_statement_whose_effects_cannot_be_undone_is_not_run_again(site):
    got = after_a_lost_moment(site, f"{_TOTAL}, min(nextval('numbers'))")
    assert getattr(got, "sqlstate", got) == "40001"


def test_a_cursor_of_a_table_pulls_only_its_first_rows_and_keeps_its_moment(site):
    lab, hub = site
    change(
        lab, "DROP TABLE IF EXISTS captures; CREATE TABLE captures AS SELECT generate_series(1, 20000) AS id"
    )
    hub.reload()
    holders = _HOLDERS.replace("tags", "captures")
    with hub.session() as session, session.transaction():
        session.execute("DECLARE page CURSOR WITH HOLD FOR SELECT id FROM captures")
        got = rows(session, "FETCH 200 page")
        assert last_query(session, "rows") == {"north": 400}
        cancel_by_replay(lab, holders)
        got += rows(session, "FETCH 300 page")
        assert last_query(session, "rows") == {"north": 400 + 32 * 400}
        session.execute("COMMIT; BEGIN")
        change(lab, "DELETE FROM captures WHERE id > 19000")
        assert got + rows(session, "FETCH ALL page") == [(id,) for id in range(1, 20001)]

        session.execute("DECLARE lost CURSOR FOR SELECT id FROM captures; FETCH 400 lost")
        change(lab, "DELETE FROM captures WHERE id = 7")
        cancel_by_replay(lab, holders)
        with fails("40001", 'historian "north" could not finish'), session.transaction():
            session.execute("FETCH lost")

        session.execute("DECLARE small CURSOR FOR TABLE tags; FETCH small")
        wait_for(lambda: not lab.historian.mirrors[0].sql(_HOLDERS), "the mirror's transaction to end")
