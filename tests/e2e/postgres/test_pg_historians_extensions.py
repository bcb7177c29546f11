"""Plants with TimescaleDB or Citus. Name a server that has them in PGDIODE_PG_BINS."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psycopg
import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept

from lab.plant import has_extension

pytestmark = pytest.mark.every_version

DAY = "'2026-01-01Z'::timestamptz + interval '{} days'".format
HYPERTABLE = [
    "CREATE EXTENSION timescaledb",
    "CREATE TABLE readings (ts timestamptz NOT NULL, tag int, value int)",
    "SELECT create_hypertable('readings', by_range('ts', interval '1 day'))",
    "ALTER TABLE readings SET (timescaledb.compress, timescaledb.compress_segmentby = 'tag')",
    """CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous, timescaledb.materialized_only = false)
       AS SELECT time_bucket('1 hour', ts) AS hour, tag, sum(value) FROM readings GROUP BY 1, 2""",
]
# Each commit adds rows to one day whose values sum to zero, so any other sum is a wrong answer.
SUMS = "SELECT DISTINCT sum(value) FROM readings GROUP BY time_bucket('1 day', ts)"
ANSWERS = [
    "SELECT * FROM readings ORDER BY 1, 2, 3",
    "SELECT * FROM hourly ORDER BY 1, 2",
    "SELECT tag, last(value, ts) FROM readings GROUP BY 1 ORDER BY 1",
    "SELECT chunk_name, is_compressed FROM timescaledb_information.chunks ORDER BY 1",
]


@pytest.fixture
def start_with(start_lab, pg_bin):
    def start(extension, statements, **options):
        if not has_extension(pg_bin, extension):
            pytest.skip(f"this PostgreSQL has no {extension}")

        def prepare(h):
            for statement in statements:
                h.primary.sql(statement)

        settings = {"shared_preload_libraries": extension, "timescaledb.telemetry_level": "off"}
        return start_lab(prepare, primary_settings=settings, **options).historian

    return start


def live_a_day(plant, day):
    add = """INSERT INTO readings SELECT {} + n * interval '{}', tag, tag * n
        FROM generate_series(1, {}) n, generate_series(-5, 5) tag""".format
    plant.sql(add(DAY(day), "10 minutes", 140))
    plant.sql(add(DAY(max(0, day - 2)), "1 second", 3))  # Late rows, for a chunk that is compressed.
    plant.sql(f"SELECT compress_chunk(c) FROM show_chunks('readings', older_than => {DAY(day)}) c")
    plant.sql(f"CALL refresh_continuous_aggregate('hourly', {DAY(day - 3)}, {DAY(day)})")
    plant.sql(f"SELECT drop_chunks('readings', older_than => {DAY(day - 5)})")


def rows(server, query):
    with closing(server.connect()) as session:
        return session.execute(query).fetchall()


def test_timescaledb_with_compression_continuous_aggregates_and_retention(start_with):
    h = start_with("timescaledb", HYPERTABLE, mirrors=1, audit_mirrors=1)
    live, audit = h.mirrors
    sums = Counter()
    live_a_day(h.primary, 0)
    h.sync()
    with ThreadPoolExecutor(1) as plant:
        days = [plant.submit(live_a_day, h.primary, day) for day in range(1, 15)]
        while not days[-1].done() or not sums:
            with suppress(psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                sums.update(rows(live, SUMS))
            with closing(audit.connect()) as session:
                session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                first = session.execute(ANSWERS[0]).fetchall()
                sums.update(session.execute(SUMS).fetchall())
                assert session.execute(ANSWERS[0]).fetchall() == first
    assert [day.exception() for day in days] == [None] * len(days)
    assert set(sums) == {(0,)}
    live.stop()
    live.start()
    h.sync()
    assert {compressed for _, compressed in rows(h.primary, ANSWERS[-1])} == {True, False}
    assert h.primary.value(f"SELECT min(ts) > {DAY(9)} FROM readings")
    for query in ANSWERS:
        assert rows(live, query) == rows(audit, query) == rows(h.primary, query), query


def test_timescaledb_on_a_server_of_the_past(start_with):
    h = start_with("timescaledb", HYPERTABLE, mirrors=1, config=KEEPS_PAST)
    for day in range(3):
        live_a_day(h.primary, day)
    answers = [rows(h.primary, query) for query in ANSWERS]
    then = wait_until_kept(h)
    live_a_day(h.primary, 7)  # This drops the first two days.
    h.sync()
    with restore(h, then) as past:
        assert [rows(past, query) for query in ANSWERS] == answers


def test_citus_with_a_columnar_table(start_with):
    h = start_with(
        "citus", ["CREATE EXTENSION citus", "CREATE EXTENSION IF NOT EXISTS citus_columnar"], mirrors=1
    )
    h.primary.sql("CREATE TABLE old USING columnar AS SELECT generate_series(1, 20000) AS value")
    h.sync()
    assert h.mirrors[0].value("SELECT sum(value) FROM old") == 200010000
