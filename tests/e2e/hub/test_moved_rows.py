"""A hub's statement counts each row once, although the plant moves it between the statement's scans."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, needs_hub, rows
from kits.hub_gate import held_at_the_gate

from lab import wait_for

pytestmark = needs_hub

_TICK = "INSERT INTO ticks VALUES (1)"
# The view `chunk` stands for a chunk of TimescaleDB's, whose newest state says where its rows are read.
_PLANT = """
DROP SCHEMA IF EXISTS grid CASCADE; CREATE SCHEMA grid; SET LOCAL search_path = grid;
CREATE TABLE readings (day int) PARTITION BY RANGE (day);
CREATE TABLE readings_rest PARTITION OF readings DEFAULT;
INSERT INTO readings SELECT generate_series(0, 399);
CREATE TABLE events (day int, note text);
CREATE TABLE events_old () INHERITS (events);
CREATE TABLE events_new () INHERITS (events);
INSERT INTO events_old SELECT generate_series(0, 199);
CREATE TABLE latest AS SELECT generate_series(1, 100) AS day;
CREATE MATERIALIZED VIEW summary AS TABLE latest;
CREATE UNIQUE INDEX ON summary (day);
CREATE TABLE packed AS SELECT generate_series(1, 90) AS day;
CREATE TABLE late AS SELECT generate_series(91, 100) AS day;
CREATE FUNCTION unpacked() RETURNS SETOF int STABLE LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('grid.packed') IS NOT NULL THEN RETURN QUERY TABLE grid.packed; END IF;
  RETURN QUERY SELECT day FROM grid.late WHERE to_regtype('grid.all_packed') IS NULL;
END $$;
CREATE VIEW chunk AS SELECT unpacked() AS day;
GRANT USAGE ON SCHEMA grid TO PUBLIC; GRANT SELECT ON ALL TABLES IN SCHEMA grid TO PUBLIC
"""
_NEW_PARTITION = "CREATE TABLE readings_0 PARTITION OF readings FOR VALUES FROM (0) TO (100)"
_LEAVE_DEFAULT = f"""DELETE FROM readings WHERE day < 100; {_NEW_PARTITION};
    INSERT INTO readings SELECT generate_series(0, 99)"""
_TEMPORARY = "CREATE TEMP TABLE scratch (tag text PRIMARY KEY) ON COMMIT DROP"
_MOVES = {
    "and_a_check_beside_statistics": (
        "events WHERE day >= 100",
        f"""{_TEMPORARY}; DELETE FROM events_old WHERE day >= 100;
        ALTER TABLE events_old ADD CHECK (day < 100);
        INSERT INTO events_new SELECT generate_series(100, 199); ANALYZE events_old""",
    ),
    "and_not_null_beside_statistics": (
        "events WHERE note IS NULL AND day >= 100",
        """DELETE FROM events_old; ALTER TABLE events_old ALTER note SET NOT NULL; ANALYZE events_old;
        INSERT INTO events_new SELECT generate_series(0, 199)""",
    ),
    "out_of_the_default_partition": ("readings WHERE day BETWEEN 0 AND 99", _LEAVE_DEFAULT),
    "by_truncating_the_default_partition": (
        "readings WHERE day BETWEEN 0 AND 99",
        f"TRUNCATE readings_rest; {_NEW_PARTITION}; INSERT INTO readings SELECT generate_series(0, 399)",
    ),
    "and_a_check_in_a_later_commit": (
        "events WHERE day >= 100",
        """DELETE FROM events_old WHERE day >= 100; INSERT INTO events_new SELECT generate_series(100, 199);
        COMMIT; ALTER TABLE events_old ADD CHECK (day < 100)""",
    ),
    # As when TimescaleDB recompresses, it invalidates the table and locks no reader out.
    "into_a_packed_table": (
        "chunk",
        """INSERT INTO packed TABLE late; DELETE FROM late; CREATE TYPE all_packed AS ENUM ();
        CREATE STATISTICS replan ON (day + 1) FROM late""",
    ),
    # As when it decompresses, the table that takes the rows is only locked.
    "out_of_a_packed_table": (
        "chunk",
        "INSERT INTO late TABLE packed; SAVEPOINT s; LOCK late; DROP TABLE packed",
    ),
}


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(pg_bin=HUB_SERVERS[-1])
    lab.historian.primary.sql("CREATE TABLE ticks (n int)")
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    with hub_over({"north": lab}, HUB_SERVERS[-1], allow_stale=True) as hub:
        hub.admin.sql(
            "CREATE FUNCTION public.gate() RETURNS int LANGUAGE plpgsql"
            " AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN 0; END'"
        )
        yield hub


@pytest.fixture
def alice(shared_hub, lab):
    change(lab, _PLANT)
    shared_hub.reload()
    # The plant must remove no old rows, or replay would cancel the statements that these tests hold open.
    with lab.historian.primary.connect() as keeper, shared_hub.session() as session:
        keeper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
        yield session


def count_after(hub, lab, session, table, meanwhile):
    """A first row keeps the hub from running the statement again."""
    query = f"SELECT 0 * (SELECT count(*) FROM ticks) + gate() + (SELECT count(*) FROM grid.{table})"
    with held_at_the_gate(hub, session, f"SELECT 0 UNION ALL {query}") as answer:
        change(lab, f"BEGIN; SET search_path = grid, public; {meanwhile}; RESET search_path; COMMIT")
    return answer.result()[1:]


@pytest.mark.parametrize("table, move", _MOVES.values(), ids=_MOVES)
def test_rows_that_move_are_counted_at_a_later_moment(shared_hub, lab, alice, table, move):
    assert count_after(shared_hub, lab, alice, table, move) == [(100,)]


def test_the_statement_fails_if_no_later_moment_fits_its_earlier_scans(shared_hub, lab, alice):
    with fails("40001", "the plant has rearranged the rows of readings"):
        count_after(
            shared_hub, lab, alice, "readings WHERE day BETWEEN 0 AND 99", f"{_TICK}; {_LEAVE_DEFAULT}"
        )


@pytest.mark.parametrize(
    "table, meanwhile",
    [
        ("latest", "UPDATE latest SET day = day + 1; ANALYZE latest; GRANT SELECT ON latest TO reader"),
        ("latest", f"{_TEMPORARY}; UPDATE latest SET day = day + 1; ANALYZE latest"),
        ("latest", "INSERT INTO latest VALUES (0); CREATE INDEX ON latest (day)"),
        ("summary", "UPDATE latest SET day = -day; REFRESH MATERIALIZED VIEW CONCURRENTLY summary"),
        (
            "readings WHERE day >= 300",
            """CREATE TABLE readings_4 PARTITION OF readings FOR VALUES FROM (400) TO (500);
            INSERT INTO readings VALUES (400), (500)""",
        ),
        ("events WHERE day >= 100", "CREATE TABLE events_next () INHERITS (events); DELETE FROM events"),
    ],
    ids=["statistics_and_rights", "nightly_job", "new_index", "refresh", "new_partition", "new_chunk"],
)
def test_a_statement_keeps_its_moment_through_everyday_work(shared_hub, lab, alice, table, meanwhile):
    assert count_after(shared_hub, lab, alice, table, f"{_TICK}; {meanwhile}") == [(100,)]


def test_a_statement_waits_for_a_move_that_is_under_way_before_it_takes_its_moment(lab, alice):
    """It reads `ticks` first, which the move changes too. So only a moment after the move will do."""
    primary, (mirror,) = lab.historian.primary, lab.historian.mirrors
    query = "SELECT (SELECT count(*) FROM ticks), (SELECT count(*) FROM grid.readings WHERE day < 100)"
    locks = "SELECT 1 FROM pg_locks WHERE relation = 'grid.readings'::regclass AND granted = %s"
    with ThreadPoolExecutor(1) as pool, primary.connect() as owner:
        owner.execute(f"BEGIN; {_TICK}; SET LOCAL search_path = grid; {_LEAVE_DEFAULT}")
        change(lab, _TICK)
        assert mirror.sql(locks, True)
        answer = pool.submit(rows, alice, query)
        wait_for(lambda: answer.done() or mirror.sql(locks, False), "the statement to wait")
        owner.execute("COMMIT")
    assert answer.result() == [(primary.value("SELECT count(*) FROM ticks"), 100)]
