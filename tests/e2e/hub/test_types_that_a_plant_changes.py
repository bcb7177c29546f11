"""A hub's own copy of a type gives the answers of the plant's type, or fails."""

import contextlib

import psycopg
import pytest
from hub_tools import BY_AGE, change, fails, hub_over, is_refusal, outcome, rows, waiting_query
from verdict import promise

from lab import Options
from lab.hub import major_of

TABLES = """
DROP TABLE IF EXISTS alarms, actions, readings; DROP TYPE IF EXISTS severity, gravity CASCADE;
CREATE TYPE severity AS ENUM ('info', 'trip', 'warning');
CREATE TABLE alarms AS SELECT unnest('{info,warning,warning,trip}'::severity[]) AS level;
CREATE TABLE readings AS SELECT 99.9::real AS value FROM generate_series(1, 500)
"""
REORDER = """
ALTER TYPE severity RENAME TO old; CREATE TYPE severity AS ENUM ('info', 'warning', 'trip');
ALTER TABLE alarms ALTER level TYPE severity USING level::text::severity; DROP TYPE old
"""
RENAME = "ALTER TYPE severity RENAME VALUE 'trip' TO 'tripped'"
ADD = "ALTER TYPE severity ADD VALUE 'fire'"
REMOVE = "DELETE FROM alarms WHERE level = 'trip';" + REORDER.replace(", 'trip'", "")
RETYPE = "CREATE EXTENSION IF NOT EXISTS citext; ALTER TABLE alarms ALTER level TYPE citext"
REPORT = "SELECT pg_sleep(600) FROM (SELECT count(*) FROM alarms) c"


@pytest.fixture(scope="module")
def labs(create_plant):
    return {"north": create_plant(), "south": create_plant()}


@pytest.fixture(scope="module")
def shared_hub(labs):
    with hub_over(labs, Options.pg_bin, allow_stale=True, may_lack=["*"]) as hub:
        yield hub


@pytest.fixture
def session(labs, hub):
    for lab in labs.values():
        change(lab, TABLES)
    hub.reload()
    with hub.session() as session:
        yield session


@pytest.mark.parametrize(
    "command, condition",
    [
        (REORDER, "level >= 'warning'"),
        (RENAME, "level = 'trip'"),
        (REMOVE, "level = 'trip'"),
        (RETYPE, "level >= 'trip'"),
    ],
    ids=["order", "name", "removal", "type"],
)
def test_a_query_of_a_changed_enum_fails(labs, hub, session, command, condition):
    """Somebody's report keeps the hub from following the change."""
    query = f"SELECT count(*) FROM alarms WHERE {condition}"
    with waiting_query(hub, REPORT):
        change(labs["north"], command)
        got = outcome(session, f"{query} AND historian = 'north'")
        assert rows(session, f"{query} AND historian = 'south'") == labs["south"].historian.primary.sql(query)
    promise(is_refusal(got) and got.sqlstate == "HV021", got)


def test_a_new_label_waits_for_no_report_and_a_file_can_use_it_at_once(labs, hub, session):
    with waiting_query(hub, REPORT):
        change(labs["north"], f"{ADD} BEFORE 'trip'; ALTER TYPE severity ADD VALUE 'a''; --'")
        change(labs["north"], "INSERT INTO alarms VALUES ('fire')")
        assert rows(session, "SELECT count(*) FROM alarms WHERE level = 'trip'") == [(2,)]
        (hub.sql_dir / "fires.sql").write_text(
            "CREATE VIEW fires AS SELECT * FROM alarms WHERE level = 'fire'"
        )
        hub.reload()
        assert rows(session, "TABLE fires") == [("north", "fire")]
        assert rows(session, "SELECT max(level) FROM alarms WHERE level < 'trip'") == [("fire",)]


def test_no_list_of_labels_lacks_a_new_one(labs, hub, session):
    query = "SELECT {}(level)::text FROM alarms WHERE historian = {} LIMIT 1"
    with waiting_query(hub, REPORT):
        change(labs["north"], f"{ADD}; ALTER TABLE alarms ADD more int")
        for function in "enum_range", "enum_last":
            for historian, parameters in ("'north'", []), ("%s", ["north"]):
                with contextlib.suppress(psycopg.errors.FdwError):
                    ((got,),) = rows(session, query.format(function, historian), *parameters)
                    promise("fire" in got, got)
        assert rows(session, "SELECT count(*) FROM alarms WHERE level = 'trip'") == [(2,)]
    hub.reload()
    assert rows(session, query.format("enum_last", "'north'")) == [("fire",)]


def test_an_enum_may_have_another_name_on_each_plant_and_stand_behind_a_domain(labs, hub, session):
    change(
        labs["north"],
        "CREATE DOMAIN grade AS severity; CREATE TABLE actions AS SELECT 'trip'::grade AS level",
    )
    change(labs["south"], "ALTER TYPE severity RENAME TO gravity")
    hub.reload()
    session.execute("SET pgdiode.allow_mixed_joins = on")
    assert rows(session, "SELECT count(*) FROM alarms JOIN actions USING (level)") == [(2,)]


def test_a_wider_column_on_one_plant_changes_no_answer_about_another(labs, hub, session):
    query = "SELECT count(*) FILTER (WHERE value > '99.9'), count(*) FILTER (WHERE value IN (0.1, 99.9))"
    change(labs["south"], "ALTER TABLE readings ALTER value TYPE double precision")
    hub.reload()
    expected = labs["north"].historian.primary.sql(f"{query} FROM readings")
    got = outcome(session, f"{query} FROM readings WHERE historian = 'north'")
    promise(got == expected or is_refusal(got), f"{got} for the plant's {expected}")


def test_a_join_on_an_enum_goes_on_after_another_plant_adds_a_label(labs, hub, session):
    change(labs["north"], "CREATE TABLE actions AS SELECT 'warning'::severity AS level")
    change(labs["south"], ADD)
    hub.reload()
    join = "SELECT count(*) FROM alarms a JOIN actions b ON (a.historian, a.level) = (b.historian, b.level)"
    got = outcome(session, join)
    promise(got == [(2,)], got)


def test_prepared_statements_go_on_after_an_enum_gains_a_label(labs, hub, session):
    """By default, psycopg prepares a query once it has run five times."""
    session.execute("PREPARE takes AS SELECT count(*) FROM alarms WHERE level = $1")
    session.execute("PREPARE gives AS SELECT min(level) FROM alarms")
    queries, expected = ["EXECUTE takes('trip')", "EXECUTE gives"], [[(2,)], [("info",)]]
    assert [rows(session, query) for query in queries] == expected
    for lab in labs.values():
        change(lab, ADD)
    hub.reload()
    got = [outcome(session, query) for query in queries]
    promise(got == expected, got)


@pytest.mark.skipif(
    not major_of(BY_AGE[0]) < 17 <= major_of(BY_AGE[-1]), reason="needs a PostgreSQL before 17, and one since"
)
def test_an_infinite_interval_does_not_reach_an_older_plant(create_plant):
    lab = create_plant(pg_bin=BY_AGE[0])
    lab.historian.primary.sql("CREATE TABLE outages AS SELECT unnest('{1 hour,NULL}'::interval[]) AS length")
    query = "SELECT count(*) FROM outages WHERE coalesce(length, 'infinity') - interval '5 min' < 'infinity'"
    with hub_over({"north": lab}, BY_AGE[-1], allow_stale=True) as hub, hub.session() as session:
        got = outcome(session, query)
        with fails("HV000", "an infinite interval needs a plant on PostgreSQL 17"):
            session.execute(query.replace("'infinity'", "(SELECT interval 'infinity')"))
    promise(got == [(1,)], f"{got} for 1")
