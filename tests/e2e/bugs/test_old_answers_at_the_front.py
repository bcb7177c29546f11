"""PgBouncer keeps a time zone that the plant has left, and the strict port passes old data."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
from certificates import issue, present
from psycopg.conninfo import make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import ask, within
from story import commit, during
from test_serving import Bouncer
from verdict import open_bug, promise

from lab import plant, wait_for
from lab.front import STRICT_LIMIT_S, Balancer, Port
from lab.plant import PATIENCE


def session_on(port):
    return contextlib.closing(wait_for(lambda: within(1, port.connect), "a session", PATIENCE))


@open_bug("PgBouncer sets the login's time zone on the server that it opens for the first query")
def test_a_session_that_was_opened_early_and_not_used_follows_the_plants_time_zone(new_lab, cleanup):
    lab = new_lab(FOR_READERS, primary_settings={"timezone": "UTC"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    present(mirror, north)
    h.primary.sql("CREATE USER corporate PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers")
    bring_up(lab)
    bouncer = Bouncer(cleanup.enter_context(Balancer(h)), north, authority)
    bouncer.start()
    cleanup.callback(bouncer.stop)
    corporate = Port(make_conninfo(mirror.dsn, user="nobody", password="right", dbname="north"), bouncer.port)
    query = "SELECT (timestamptz '2026-01-01 12:00+00')::time::text"
    wait_for(lambda: ask(corporate, query)[0] == "12:00:00", "PgBouncer to answer", PATIENCE)

    # A refusal keeps the promise, and on a busy machine one can come by chance.
    for zone, right in (("Asia/Tokyo", "21:00:00"), ("Asia/Dubai", "16:00:00"), ("Europe/Paris", "13:00:00")):
        with session_on(corporate) as early:
            plant.reload(h.primary, timezone=zone)
            wait_for(lambda: ask(corporate, query)[0] == right, "new sessions to follow", PATIENCE)
            with contextlib.suppress(psycopg.OperationalError):
                got = [early.execute(query, prepare=False).fetchone()[0] for _ in during(10)][-1]
                promise(got == right, f"{got} for {right}, 10 s after new sessions had it")


@open_bug("after its own pause, HAProxy passes queries on before its next check fails", race=True)
def test_the_strict_port_gives_no_old_data_after_its_machine_was_paused(new_lab, cleanup):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    commit(h)
    bring_up(lab)
    balancer = cleanup.enter_context(Balancer(h, None))
    session = cleanup.enter_context(session_on(balancer.strict))
    with ThreadPoolExecutor(1) as pool, mirror.frozen(), balancer.frozen():
        row, machine = commit(h), balancer.processes() + mirror.processes()
        time.sleep(STRICT_LIMIT_S + 2)
        answer = pool.submit(session.execute, "SELECT max(n) FROM notes")
        time.sleep(0.1)
        for process in machine:  # All at once, which the end of the block would not do.
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
    with contextlib.suppress(psycopg.OperationalError):
        (got,) = answer.result().fetchone()
        promise(got == row, f"row {got}, though row {row} was {STRICT_LIMIT_S + 2} s older than the query")
