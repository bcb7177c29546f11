"""A family answers as the union of its members would, while they come and go and differ."""

import os
import re
import signal
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from generated_shapes import ShapeGenerator
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows, warnings_of
from same_answers import compare, compare_unordered

from lab import wait_for
from lab.build import CHECKOUT

pytestmark = needs_hub

_FAMILIES = [
    {"name": "a", "tables": "A_*"},
    {"name": "b", "tables": ["public.b_*", "old.b"]},
    {"name": "c", "tables": "public.c_*"},
    {"name": "data", "tables": "public.data_*"},
]
_ROWS = """SELECT nullif(i * {0} % 5, 4) AS k, nullif(i * {0} % 7, 0) AS v,
                  (ARRAY['x', 'y', 'north'])[i * {0} % 4] AS s FROM generate_series(1, {1}) i"""
# Each plant's statements, and the query that gives each family's rows there.
_PLANTS = {
    "north": (
        f"""CREATE TABLE a_1 AS {_ROWS.format(1, 4)};
            CREATE TABLE "a_{{0}} ""2" AS SELECT v::int2, k, s FROM ({_ROWS.format(2, 3)}) r;
            CREATE TABLE a_3 AS SELECT k, v FROM ({_ROWS.format(3, 2)}) r;
            CREATE TABLE ab AS TABLE a_1;
            CREATE VIEW a_view AS TABLE a_1;
            CREATE SCHEMA old; GRANT USAGE ON SCHEMA old TO PUBLIC;
            CREATE TABLE old.b AS {_ROWS.format(3, 4)}; GRANT SELECT ON old.b TO PUBLIC;
            CREATE TABLE b_1 AS {_ROWS.format(6, 2)};
            CREATE TABLE b_child () INHERITS (b_1); INSERT INTO b_child {_ROWS.format(9, 3)};
            CREATE TABLE c_1 AS {_ROWS.format(2, 5)}""",
        {
            "a": 'TABLE a_1 UNION ALL SELECT k, v, s FROM "a_{0} ""2" UNION ALL SELECT *, NULL FROM a_3',
            "b": "TABLE old.b UNION ALL TABLE b_1",
            "c": "TABLE c_1",
        },
    ),
    "south": (
        f"""CREATE TABLE "A_7" AS {_ROWS.format(3, 6)};
            CREATE TABLE a_8 (LIKE "A_7");
            CREATE TABLE whole (LIKE a_8) PARTITION BY LIST (k);
            CREATE TABLE b_1 PARTITION OF whole FOR VALUES IN (1, 2);
            CREATE TABLE b_2 PARTITION OF whole DEFAULT PARTITION BY LIST (v);
            CREATE TABLE b_2_1 PARTITION OF b_2 DEFAULT;
            INSERT INTO whole {_ROWS.format(1, 7)}""",
        {"a": 'TABLE "A_7"', "b": "TABLE whole", "c": "TABLE a_8"},
    ),
}
_LOCAL = """CREATE TEMP TABLE l (historian text, k int, v int, s text);
            INSERT INTO l VALUES ('north', 1, 2, 'x'), ('south', 2, NULL, 'y'), (NULL, 3, 1, 'north')"""
_TOTAL = "SELECT historian, sum(n) FROM data GROUP BY 1 ORDER BY 1"


def member(name, n=1, kind="int"):
    return f"CREATE TABLE {name} AS SELECT {n}::{kind} AS n"


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {name: create_plant() for name in _PLANTS}
    for name, lab in labs.items():
        lab.historian.primary.sql(_PLANTS[name][0])
    return labs


@pytest.fixture(scope="module")
def shared_hub(labs):
    with hub_over(
        labs, HUB_SERVERS[-1], allow_stale=True, family=_FAMILIES, retired_historians=["east"]
    ) as hub:
        yield hub


@pytest.fixture
def alice(hub, labs):
    """Each plant has one member of the family `data`."""
    drops = (
        "SELECT string_agg('DROP TABLE ' || tablename, ';') FROM pg_tables WHERE tablename ~ '^(data|spare)_'"
    )
    for lab in labs.values():
        change(lab, f"{lab.historian.primary.value(drops) or ''}; {member('data_1')}")
    hub.reload()
    with hub.session() as session:
        yield session


@contextmanager
def no_imports(hub):
    os.kill(hub.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(hub.pid, signal.SIGCONT)


def test_generated_queries_get_the_unions_answer(hub, labs):
    hub.reload({"may_lack": ["c", "public.a.s"]})
    hub.admin.sql("DROP DATABASE IF EXISTS local WITH (FORCE)")
    hub.admin.sql("CREATE DATABASE local")
    with hub.admin.connect(dbname="local", options="-c search_path=public") as union, hub.session() as alice:
        for table in "abc":
            union.execute(f"CREATE TABLE {table} (historian text, k int, v int, s text)")
            for name, lab in labs.items():
                for row in lab.historian.primary.sql(_PLANTS[name][1][table]):
                    union.execute(f"INSERT INTO {table} VALUES (%s, %s, %s, %s)", (name, *row))
        for session in union, alice:
            session.prepare_threshold = None
            session.execute(_LOCAL)
        alice.execute("SET pgdiode.allow_mixed_joins = on")
        for seed in range(200):
            alice.execute(f"SET pgdiode.pushdown = {seed % 4 > 0}")
            compare_unordered([alice, union], ShapeGenerator(seed).query(1 + seed % 2), f"seed {seed}")
        join = "SELECT historian, count(*), max(a.v) FROM a JOIN b USING (historian, k) GROUP BY 1 ORDER BY 1"
        compare([alice, union], join)
        assert last_query(alice, "rows") == {"north": 1, "south": 1}


def test_members_come_and_go_between_two_imports(hub, labs, alice):
    warnings = warnings_of(alice)
    with no_imports(hub):
        change(labs["north"], f"{member('data_2', 10)}; {member('spare_3', 100, 'int2')}")
        assert rows(alice, _TOTAL) == [("north", 11), ("south", 1)]
        change(labs["north"], "DROP TABLE data_1; ALTER TABLE spare_3 RENAME TO data_3")
        assert (rows(alice, _TOTAL), warnings) == ([("north", 110), ("south", 1)], [])

        change(labs["north"], "CREATE TABLE data_4 AS SELECT 5 AS m")
        change(labs["south"], "DROP TABLE data_1")
        for name, lack, line in (
            ("north", "column n in the family's table public.data_4", "public.data.n"),
            ("south", "table of the family public.data", "public.data"),
        ):
            with fails("HV021", rf'"{name}" lacks.*it has no {lack}.*may_lack = \["{line}"\]'):
                alice.execute(f"SELECT sum(n) FROM data WHERE historian = '{name}'")
        shown = rows(alice, "SELECT n FROM data WHERE historian = 'north'")
        assert sorted(shown, key=str) == [(10,), (100,), (None,)]
        assert warnings == ["historian \"north\" lacks 'n' of public.data_4, and gives null for it"]

        change(labs["south"], member("data_5", 0.5, "numeric"))
        with fails("HV021", '"south" has changed.*no longer of type integer'):
            alice.execute("SELECT sum(n) FROM data WHERE historian = 'south'")
    warnings.clear()
    hub.reload({"may_lack": ["public.data.n"]})
    assert (rows(alice, _TOTAL), warnings) == ([("north", 110), ("south", 0.5)], [])


def test_a_family_outlasts_its_last_member(hub, labs, alice):
    hub.reload({"may_lack": ["data"]})
    for lab in labs.values():
        change(lab, "DROP TABLE data_1")
    hub.reload()
    hub.wait_until(
        lambda status: "no plant has a table of these families: public.data" in str(status), "warn"
    )
    assert rows(alice, _TOTAL) == []


def test_members_come_and_go_during_queries(labs, alice):
    """Each commit moves the plant's one row, so any other total is from no moment."""
    done = threading.Event()

    def churn():
        with labs["north"].historian.primary.connect() as plant:
            for i in range(1, 41):
                moves = [
                    f"CREATE TABLE data_{i + 1} AS TABLE data_{i}; DROP TABLE data_{i}",
                    f"ALTER TABLE data_{i} RENAME TO data_{i + 1}",
                    f"ALTER TABLE data_{i} RENAME TO spare_{i}; CREATE TABLE data_{i} (n int);"
                    f"CREATE TABLE data_{i + 1} AS TABLE spare_{i}; UPDATE spare_{i} SET n = 7",
                ]
                done.clear()
                plant.execute(moves[i % 3])
                assert done.wait(60)

    with ThreadPoolExecutor(1) as pool:
        changes = pool.submit(churn)
        while not changes.done():
            assert rows(alice, _TOTAL) == [("north", 1), ("south", 1)]
            done.set()
        changes.result()


def test_a_member_that_goes_between_two_scans_fails_nothing(labs, alice):
    change(labs["north"], member("data_2", 0))
    with alice.transaction():
        alice.execute(
            """DECLARE c CURSOR FOR SELECT max(k) FROM c WHERE historian = 'north'
                         UNION ALL SELECT sum(n)::int FROM data WHERE historian = 'north'"""
        )
        assert rows(alice, "FETCH 1 FROM c") == [(3,)]
        change(labs["north"], "DROP TABLE data_2")
        assert rows(alice, "FETCH 1 FROM c") == [(1,)]


def test_a_member_that_goes_from_one_mirror_after_the_other_fails_nothing(create_plant):
    def waits(mirror):
        return any("waiting" in title and "startup" not in title for title in mirror.titles().values())

    lab = create_plant(mirrors=2)
    h = lab.historian
    h.primary.sql(f"{member('data_1')}; {member('data_2', 2)}")
    with (
        hub_over({"north": lab}, HUB_SERVERS[-1], allow_stale=True, family=_FAMILIES[-1:]) as hub,
        ThreadPoolExecutor() as pool,
        h.primary.connect() as plant,
    ):
        plant.execute("BEGIN; DROP TABLE data_1")
        change(lab, "CREATE TABLE flushed ()")
        total = pool.submit(hub.value, "SELECT sum(n) FROM data")
        first = wait_for(lambda: next(filter(waits, h.mirrors), None), "the query to wait for the lock")
        (sibling,) = (mirror for mirror in h.mirrors if mirror is not first)
        replay = sibling.process_titled("startup")
        replay.suspend()
        try:
            plant.execute("COMMIT")
            wait_for(lambda: total.done() or waits(sibling), "the sibling to be asked")
        finally:
            replay.resume()
        assert total.result() == 2


def test_a_condition_on_time_reads_only_the_members_whose_rows_may_meet_it(hub, labs, alice):
    """The view lists the members that the statement's first scan has read. None is worth an index scan."""
    for name, values, order in ("2", "10, 19", ""), ("3", "20, NULL, 29", "DESC"), ("4", "30, 39", ""):
        change(
            labs["north"],
            f"CREATE TABLE data_{name} AS SELECT unnest(ARRAY[{values}]) AS n;"
            f"CREATE INDEX ON data_{name} (n {order}); ANALYZE data_{name}",
        )
    change(
        labs["north"],
        """CREATE OR REPLACE VIEW members_read AS SELECT array_agg(right(relname, 1)::int ORDER BY relname)
           AS read FROM pg_stat_xact_user_tables WHERE relname ~ '^data_' AND seq_tup_read > 0""",
    )
    hub.reload()

    def read(condition):
        with hub.session() as session:
            query = f"""SELECT array_agg(n ORDER BY n) FROM data WHERE historian = 'north' AND ({condition})
                        UNION ALL SELECT read FROM members_read WHERE historian = 'north'"""
            return [found for (found,) in rows(session, query)]

    assert read("n BETWEEN 20 AND 29") == [[20, 29], [1, 3]]  # The first member has no index.
    assert read("n <= 10 OR n > (SELECT 29::int8)") == [[1, 10, 30, 39], [1, 2, 4]]
    assert read("n IS NULL")[0] == [None]
    change(labs["north"], "INSERT INTO data_2 VALUES (25)")
    assert read("n BETWEEN 20 AND 29") == [[20, 25, 29], [1, 2, 3]]
    change(labs["north"], "REVOKE ALL ON data_4 FROM reader, pgdiode_readers")
    with fails("42501", "data_4"):
        read("n < 0")


def test_rights_and_policies_of_each_member_hold(hub, labs, alice):
    with no_imports(hub):
        change(labs["north"], f"{member('data_2', 10)}; REVOKE ALL ON data_2 FROM reader, pgdiode_readers")
        with fails("42501", '"north" refuses.*data_2'):
            alice.execute("SELECT count(*) FROM data WHERE n = 1")
        change(
            labs["north"],
            """GRANT SELECT (n) ON data_2 TO reader; INSERT INTO data_2 VALUES (100);
               ALTER TABLE data_2 ENABLE ROW LEVEL SECURITY;
               CREATE POLICY p ON data_2 USING (n < 50 OR current_setting('app.scope', true) = 'on')""",
        )
        assert rows(alice, _TOTAL) == [("north", 11), ("south", 1)]
        alice.execute("SET app.scope = on")
        with fails("HV000", "may read app.scope"):
            alice.execute(_TOTAL)


def test_the_manuals_family_of_ignitions_tables(hub, labs):
    page = (CHECKOUT / "docs/historians.md").read_text()
    (lines,) = re.findall(r"^```toml\n(.*?)^```", page, re.M | re.S)
    (query,) = re.findall(r"^```sql\n(.*?)^```", page, re.M | re.S)
    for driver, lab in enumerate(labs.values(), 1):
        change(lab, f"DROP TABLE IF EXISTS sqlth_te, sqlt_data_{driver}_2026_11, sqlt_data_{driver}_2026_12")
        change(lab, f"CREATE TABLE sqlth_te AS SELECT {driver} AS id, 'bay07/mw'::varchar(255) AS tagpath")
        for month, days in ("2026_11", 40), ("2026_12", 0):
            change(
                lab,
                f"""CREATE TABLE sqlt_data_{driver}_{month} AS
                    SELECT {driver} AS tagid, 2.5::float8 AS floatvalue,
                      (extract(epoch FROM now() - interval '{days} days') * 1000)::int8 AS t_stamp""",
            )
    hub.reload(tomllib.loads(lines)["hub"])
    with hub.session() as alice:
        assert [(row[0], row[-1]) for row in rows(alice, query)] == [("north", 2.5), ("south", 2.5)]
        assert last_query(alice, "rows") == {"north": 1, "south": 1}
