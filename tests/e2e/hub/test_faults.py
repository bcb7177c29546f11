"""Kills, freezes and cuts cost a hub's reader time or an error, and never a row. North has three mirrors."""

import contextlib
import itertools
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest
from hub_tools import (
    HUB_SERVERS,
    change,
    fails,
    hub_over,
    is_live,
    last_query,
    needs_hub,
    rows,
    wait_until_live,
    warnings_of,
)

from lab import wait_for
from lab.daemon import end

# Every mirror must stay live, which is a limit of 2 s.
pytestmark = [needs_hub, pytest.mark.timed]

# `halting` sends about half of its rows, and then waits for as long as anybody holds the advisory lock 1.
_SCHEMA = """
CREATE TABLE numbers AS SELECT n FROM generate_series(1, 1000) n;
CREATE TABLE marks (n int);
CREATE VIEW halting AS SELECT n, repeat('x', 200) AS filler FROM numbers
  WHERE n <> 500 OR pg_advisory_xact_lock_shared(1) IS NOT NULL;
CREATE VIEW large AS SELECT a.n, repeat('x', 1000) AS filler FROM numbers a, numbers b WHERE b.n <= 100;
"""
_COUNT = "SELECT count(*) FROM numbers"
_HALTING = "SELECT count(*), count(DISTINCT (historian, n, filler)) FROM halting"


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {"north": create_plant(mirrors=2, audit_mirrors=1), "south": create_plant()}
    for lab in labs.values():
        lab.historian.primary.sql(_SCHEMA)
    return labs


@pytest.fixture(scope="module")
def hub(labs):
    with hub_over(labs, HUB_SERVERS[-1]) as hub:
        yield hub


@pytest.fixture
def mirrors(labs, hub):
    """By address. Each is live."""
    mirrors = {mirror.address(2): mirror for lab in labs.values() for mirror in lab.historian.mirrors}
    for lab in labs.values():
        lab.start()
        lab.historian.sync()
    wait_until_live(*mirrors.values())
    hub.reload()
    hub.wait_until(lambda status: status["mirrors_answering"] == len(mirrors), "reach every mirror")
    return mirrors


@pytest.fixture
def alice(hub, mirrors):
    with hub.session() as session:
        assert rows(session, _COUNT) == [(2000,)]
        yield session


@pytest.fixture
def pair(alice, labs, mirrors):
    """North's live mirrors: the one that has answered Alice, and its sibling."""
    used = mirrors[last_query(alice, "mirror")["north"]]
    return used, next(mirror for mirror in labs["north"].historian.mirrors if mirror is not used)


def waiting_backends(holder):
    return [
        pid for (pid,) in rows(holder, "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
    ]


@contextlib.contextmanager
def halted(session, mirror):
    """Yields a query that `mirror` has half answered, and the connection that holds it up."""
    with ThreadPoolExecutor(1) as pool, contextlib.closing(mirror.connect()) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        query = pool.submit(rows, session, _HALTING)
        wait_for(lambda: waiting_backends(holder), "the query to reach the lock")
        yield query, holder


@pytest.mark.parametrize("fault", ["cancel", "freeze", "kill"])
def test_a_sibling_takes_over_half_way_and_no_row_comes_twice(alice, pair, fault):
    used, sibling = pair
    with halted(alice, used) as (query, holder), contextlib.ExitStack() as stack:
        if fault == "cancel":
            psutil.Process(*waiting_backends(holder)).send_signal(
                signal.SIGINT
            )  # As pg_cancel_backend() does.
        elif fault == "freeze":
            stack.enter_context(used.frozen())
        else:
            end(used.processes())
        assert query.result(30) == [(2000, 2000)]
    assert last_query(alice, "mirror")["north"] == sibling.address(2)
    assert last_query(alice, "attempts") == {"north": 2, "south": 1}


def test_a_long_query_is_not_taken_for_a_frozen_mirror(alice, pair):
    with halted(alice, pair[0]) as (query, holder):
        with pytest.raises(TimeoutError):
            query.result(3.5)
        holder.close()
        assert query.result(30) == [(2000, 2000)]
    assert last_query(alice, "attempts") == {"north": 1, "south": 1}


def test_a_historian_with_no_mirror_fails_the_query_and_keeps_its_tables(hub, alice, labs):
    change(labs["south"], "CREATE TABLE only_south ()")
    hub.reload()
    end(labs["south"].historian.mirrors[0].processes())
    with fails("HV00N", 'historian "south" cannot be reached'):
        alice.execute(_COUNT)
    assert last_query(alice, "outcome")["south"] == "unreachable"
    assert rows(alice, f"{_COUNT} WHERE historian <> 'south'") == [(1000,)]
    hub.reload()
    assert hub.value("SELECT to_regclass('only_south')")

    warnings = warnings_of(alice)
    alice.execute("SET pgdiode.allow_partial = on")
    assert rows(alice, f"SELECT ({_COUNT}), ({_COUNT})") == [(1000, 1000)]
    assert warnings == ['historian "south" cannot be reached, and is left out']


def test_a_cut_fibre_fails_the_query_unless_stale_answers_are_allowed(alice, labs):
    north = labs["north"].historian
    north.proxy.cut()
    try:
        cut_at = north.primary.value("SELECT now()")
        wait_for(lambda: not any(map(is_live, north.mirrors)), "the mirrors to be stale", interval=0.1)
        with fails("55000", 'historian "north" is not live.* is stale'):
            alice.execute(_COUNT)
        states = rows(alice, "SELECT historian, state, data_from FROM pgdiode.historians")
        assert [row[:2] for row in states] == [("north", "stale"), ("south", "live")]
        assert states[0][2] < cut_at

        warnings = warnings_of(alice)
        alice.execute("SET pgdiode.allow_stale = on")
        assert rows(alice, _COUNT) == [(2000,)]
        assert warnings == ['historian "north" answered with old data']
        assert last_query(alice, "outcome") == {"north": "answered_stale", "south": "answered"}
    finally:
        north.proxy.mend()


def test_a_session_never_sees_a_historian_go_back_in_time(hub, alice, labs):
    north = labs["north"].historian
    marks = "SELECT count(*) FROM marks WHERE historian = 'north'"
    to_audit = "SET pgdiode.use_audit_mirrors = on; SET pgdiode.allow_stale = on"
    with north.mirrors[-1].connect() as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE marks")
        north.primary.sql("TRUNCATE marks; INSERT INTO marks VALUES (1)")  # The audit holds this back.
        wait_for(lambda: rows(alice, marks) == [(1,)], "the mark to arrive")
        alice.execute(to_audit)
        with fails("40001", 'historian "north" is behind what this session has seen'):
            alice.execute(marks)
        with hub.session() as newcomer:
            newcomer.execute(to_audit)
            assert rows(newcomer, marks) == [(0,)]
    north.sync()
    assert rows(alice, marks) == [(1,)]
    assert last_query(alice, "mirror") == {"north": north.mirrors[-1].address(2)}
    with fails("HV00N", 'historian "south" cannot be reached.*no audit mirror'):
        alice.execute(_COUNT)


def test_sessions_avoid_a_mirror_that_the_hub_finds_frozen_or_no_longer_lists(hub, alice, pair):
    used, sibling = pair

    with used.frozen():
        wait_for(
            lambda: rows(alice, "SHOW pgdiode.unhealthy_mirrors") == [(used.address(2),)],
            "the news",
            interval=0.1,
        )
        alice.execute(_COUNT)
        assert last_query(alice, "mirror")["north"] == sibling.address(2)
        assert last_query(alice, "attempts")["north"] == 1
        hub.pause(children=False)  # The supervisor will not learn that the mirror is back.
    try:
        wait_until_live(used)
        with sibling.frozen():
            assert rows(alice, _COUNT) == [(2000,)]
        # An unhealthy mirror is asked last, and not left out.
        assert last_query(alice, "mirror")["north"] == used.address(2)
        assert last_query(alice, "attempts")["north"] == 2
        assert rows(alice, "SHOW pgdiode.unhealthy_mirrors") == [(used.address(2),)]
    finally:
        hub.resume()
    wait_until_live(sibling)
    north, south = hub.config()["historian"]
    try:
        hub.reload({"historian": [{**north, "mirrors": [sibling.address(2)]}, south]})
        alice.execute(_COUNT)
        assert last_query(alice, "mirror")["north"] == sibling.address(2)
    finally:
        hub.reload({"historian": [north, south]})


def test_memory_does_not_grow_with_an_answer_and_the_pull_has_a_limit(hub, mirrors):
    def peak_kb():
        with open(f"/proc/{session.info.backend_pid}/status") as status:
            return next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))

    pull = "SELECT sum(octet_length(filler)) FROM large WHERE n <= {}"  # That function is not sent.
    with hub.admin.connect() as session:
        session.execute(pull.format(1))
        before = peak_kb()
        assert rows(session, pull.format(500)) == [(100_000_000,)]
        assert peak_kb() - before < 15_000

        session.execute("SET pgdiode.max_pull = '3MB'")
        session.execute(
            "BEGIN; DECLARE held CURSOR FOR SELECT filler FROM large WHERE n <= 10; MOVE 1999 held"
        )
        with fails("53400", r"pulled more than pgdiode.max_pull \(3072 kB\)"):
            session.execute(pull.format(10))
        session.execute("ROLLBACK")
        for _ in range(2):
            assert rows(session, pull.format(10)) == [(2_000_000,)]


def test_connections_open_on_first_use_and_close_when_idle(hub, labs, mirrors):
    def connections():
        sockets = psutil.Process(session.info.backend_pid).connections("tcp")
        return {"{}:{}".format(*each.raddr) for each in sockets if each.status == "ESTABLISHED"} & set(
            mirrors
        )

    south = f"{_COUNT} WHERE historian = 'south'"
    with hub.admin.connect() as session:
        session.execute(f"EXPLAIN {_COUNT}")
        assert connections() == set()
        session.execute(south)
        assert connections() == {labs["south"].historian.mirrors[0].address(2)}
        session.execute("SET pgdiode.idle_connection_timeout = '200ms'")
        with fails("22012", "division by zero"):  # An error cancels PostgreSQL's own timeouts.
            session.execute(f"{_COUNT}; SELECT 1 / 0")
        wait_for(lambda: not connections(), "the idle connections to close", 30)
        assert rows(session, _COUNT) == [(2000,)]
        assert last_query(session, "attempts") == {"north": 1, "south": 1}


@pytest.mark.long
def test_no_answer_is_short_or_older_than_the_last_under_random_faults(hub, labs, mirrors):
    over = threading.Event()
    for lab in labs.values():
        change(lab, "CREATE TABLE ticks AS SELECT 1 AS n")
    hub.reload()

    def write(lab):
        with lab.historian.primary.connect() as session:
            for n in itertools.takewhile(lambda _: not over.wait(0.02), itertools.count(2)):
                session.execute("INSERT INTO ticks VALUES (%s)", [n])

    def read(allow_stale):
        seen, answers = dict.fromkeys(labs, 0), 0
        with hub.session(options=f"-c pgdiode.allow_stale={allow_stale}") as session:
            while not over.wait(0.005):
                try:
                    answer = rows(
                        session, "SELECT historian, count(*), max(n) FROM (TABLE ticks OFFSET 0) t GROUP BY 1"
                    )
                except psycopg.Error as error:
                    assert str(error).startswith(('historian "north"', 'historian "south"'))
                    continue
                assert len(answer) == len(labs)
                for name, count, newest in answer:
                    assert count == newest >= seen[name]
                    seen[name] = newest
                answers += 1
        assert answers > 500

    with ThreadPoolExecutor(6) as pool:
        workers = itertools.chain(pool.map(write, labs.values()), pool.map(read, ["on", "off"] * 2))
        try:
            choose = random.Random(1)
            for _ in range(30):
                mirror, fault = choose.choice(list(mirrors.values())), choose.choice(
                    ["kill", "freeze", "cut"]
                )
                with contextlib.ExitStack() as stack:
                    if fault == "kill":
                        end(mirror.processes())
                        stack.callback(mirror.start)
                    elif fault == "freeze":
                        stack.enter_context(mirror.frozen(children=choose.random() < 0.7))
                    else:
                        proxy = choose.choice(list(labs.values())).historian.proxy
                        proxy.cut()
                        stack.callback(proxy.mend)
                    over.wait(choose.uniform(0, 4))
                over.wait(choose.uniform(0, 3))
        finally:
            over.set()
        list(workers)
