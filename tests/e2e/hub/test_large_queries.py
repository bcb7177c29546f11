"""The limits that a large query or answer meets, and whether it can be cancelled."""

import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest
from hub_tools import change, hub_over, last_query, outcome
from verdict import promise

from lab import Options, wait_for

SEVEN_MB = "CREATE TABLE readings AS SELECT id, repeat('x', 100) AS note FROM generate_series(1, 60000) id"


def hub_with_10_mb(lab):
    lab.historian.primary.sql(SEVEN_MB)
    return hub_over({"north": lab}, Options.pg_bin, allow_stale=True, postgres={"max_pull_mb": 10})


def test_a_query_within_the_limit_survives_the_loss_of_a_mirror(create_plant):
    lab = create_plant(mirrors=2)
    with ThreadPoolExecutor(1) as pool, hub_with_10_mb(lab) as hub, hub.session() as session:
        session.execute("SELECT count(*) FROM readings")
        (asked,) = [
            m for m in lab.historian.mirrors if m.address(2) == last_query(session, "mirror")["north"]
        ]
        # After the last row, the view waits on that mirror alone.
        started = asked.value("SELECT pg_postmaster_start_time()")
        pause = f"pg_sleep(100 * (pg_postmaster_start_time() = '{started}')::int)"
        change(lab, f"CREATE VIEW slow AS TABLE readings UNION ALL SELECT 0, {pause}::text")
        hub.reload()
        answer = pool.submit(outcome, session, "SELECT count(md5(note)) FROM slow")
        sleepers = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_for(lambda: asked.sql(sleepers), "the mirror to send its rows", interval=0.2)
        asked.kill()
        promise(answer.result() == [(60001,)], answer.result())


def test_a_held_cursor_keeps_its_place_and_counts_only_what_it_holds(create_plant):
    with hub_with_10_mb(create_plant()) as hub, hub.session() as session:
        for name in "abc":
            session.execute(f"DECLARE {name} CURSOR WITH HOLD FOR SELECT count(md5(note)) FROM readings")
        for scroll, memory in [("SCROLL", "64kB"), ("NO SCROLL", "64kB"), ("NO SCROLL", "64MB")]:
            session.execute(
                f"""BEGIN; SET work_mem = '{memory}';
                DECLARE export {scroll} CURSOR WITH HOLD FOR TABLE readings ORDER BY id;
                MOVE 5 export; COMMIT"""
            )
            assert [row[1] for row in session.execute("FETCH ALL export")] == list(range(6, 60001))
            session.execute("CLOSE export")
        assert outcome(session, "FETCH ALL a") == [(60000,)]


def test_cursors_with_hold_count_towards_the_limit(create_plant):
    with hub_with_10_mb(create_plant()) as hub, hub.session() as session:
        session.execute("DECLARE one CURSOR WITH HOLD FOR TABLE readings; FETCH one")
        try:
            session.execute("DECLARE two CURSOR WITH HOLD FOR TABLE readings; FETCH two")
        except psycopg.errors.ConfigurationLimitExceeded:
            return
        promise(False, "the session holds 14 MB")


def test_a_query_with_many_constants_can_be_cancelled(create_plant):
    """Its times are the backend's own processor time, so other work on the machine does not count."""
    pairs = " OR ".join(f"(id = {n} AND note = 'p{n}')" for n in range(32000))
    with ThreadPoolExecutor(1) as pool, hub_with_10_mb(create_plant()) as hub, hub.session() as session:
        backend = psutil.Process(session.info.backend_pid)
        answer = pool.submit(outcome, session, f"SELECT count(*) FROM readings WHERE {pairs}")

        def ends_by(seconds):
            wait_for(lambda: answer.done() or backend.cpu_times().user > seconds, "the backend to work", 300)
            return answer.done()

        ends_by(3)
        session.cancel()
        ended = ends_by(7)
        hub.kill()
        promise(ended, f"whether the query ended within 4 s of the request: {answer.result()}")


@pytest.mark.long
def test_a_large_answer_does_not_make_another_historian_unreachable(create_plant):
    labs = {"north": create_plant(), "south": create_plant()}
    for lab, tags in zip(labs.values(), (1020, 10)):
        lab.historian.primary.sql(
            f"""CREATE TABLE tags AS SELECT generate_series(1, {tags}) tag;
            CREATE VIEW samples AS SELECT
              (SELECT array_to_json(array_agg(mod(n, 10))) FROM generate_series(1, 500) n) AS wave
            FROM tags a, tags b"""
        )
    with ThreadPoolExecutor(1) as pool, hub_over(labs, Options.pg_bin, allow_stale=True) as hub:
        with hub.session() as session:
            with labs["south"].historian.mirrors[0].frozen():
                answer = pool.submit(outcome, session, "SELECT count(json_typeof(wave)) FROM samples")
                time.sleep(2)  # South answers its login this much later.
            promise(answer.result() == [(1020**2 + 10**2,)], answer.result())
