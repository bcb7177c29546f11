"""A query gets back from its temporary files what it wrote there, or an error."""

import os
from pathlib import Path

import psycopg
import pytest
from files_tools import PAGE, flip, overwrite, pgdata
from small_labs import FOR_READERS, bring_up
from verdict import promise

pytestmark = pytest.mark.three_versions

READINGS = "CREATE TABLE readings AS SELECT n, 'kV=' || 100000 + n AS value FROM generate_series(1, 300000) n"
HARMS = {
    "a flipped bit": lambda file, at: flip(file, at + 3, 8),
    "a misplaced write": lambda file, at: overwrite(file, at - at % PAGE, file.read_bytes()[:PAGE]),
    "a cut": lambda file, at: os.truncate(file, at - at % PAGE),
}
SPILLS = [
    "SELECT md5(string_agg(value, '' ORDER BY md5(value) COLLATE \"C\")) FROM readings",
    "SELECT count(*), sum(a.n - b.n), max(a.value) FROM readings a JOIN readings b USING (value)",
    "SELECT sum(s) FROM (SELECT sum(n) s FROM readings GROUP BY right(value, 5)) g",
    # It reads and writes one file by turns, at any offset.
    "SELECT sum(n - earlier), max(later) FROM (SELECT n, lag(n, 3000) OVER w earlier,"
    " lead(value, 9) OVER w later FROM readings WHERE n < 30000 WINDOW w AS (ORDER BY n)) s",
    "WITH c AS MATERIALIZED (TABLE readings) SELECT count(*), sum(a.n) FROM c a JOIN c b ON a.n = b.n + 1",
]


def start(new_lab):
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1, primary_settings={"autovacuum": "off"})
    lab.historian.primary.sql(f"{READINGS}; ANALYZE readings")
    bring_up(lab)
    return lab.historian, lab.historian.mirrors[0]


def test_damage_to_a_temporary_file_is_noticed(new_lab):
    h, mirror = start(new_lab)
    query = "SELECT * FROM readings ORDER BY n DESC"
    right = h.primary.sql(query)
    for name, harm in HARMS.items():
        with mirror.connect() as session:
            session.execute("SET work_mem = '4MB'; SET max_parallel_workers_per_gather = 0; BEGIN")
            session.execute(f"DECLARE report CURSOR FOR {query}")
            rows = session.execute("FETCH 10 FROM report").fetchall()
            files = pgdata(mirror).glob(f"base/pgsql_tmp/pgsql_tmp{session.info.backend_pid}.*")
            (file,) = (file for file in filter(Path.is_file, files) if b"kV=150000" in file.read_bytes())
            harm(file, file.read_bytes().rindex(b"kV=150000"))
            try:
                rows += session.execute("FETCH ALL FROM report").fetchall()
            except psycopg.errors.IoError:
                continue
        promise(rows == right, f"after {name}, the plant lacks {set(rows) - set(right)}")


def test_queries_that_spill_give_the_plants_answers(new_lab):
    h, mirror = start(new_lab)
    right = [h.primary.sql(query) for query in SPILLS]
    with mirror.connect() as session:
        session.execute("SET work_mem = '64kB'; SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0")
        for workers in (0, 2):
            session.execute(f"SET max_parallel_workers_per_gather = {workers}; SET enable_mergejoin = off")
            assert [session.execute(query).fetchall() for query in SPILLS] == right
        assert "Parallel Hash Join" in str(session.execute(f"EXPLAIN {SPILLS[1]}").fetchall())
        session.execute("DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT n FROM readings ORDER BY n")
        for row in (250000, 7, 300000, 123456):
            assert session.execute(f"FETCH ABSOLUTE {row} FROM held").fetchall() == [(row,)]
