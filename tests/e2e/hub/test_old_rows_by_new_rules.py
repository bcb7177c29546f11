"""A later scan of a statement does not read old rows by the plant's new rules."""

import pytest
from hub_tools import (
    HUB_SERVERS,
    change,
    hidden_by_an_old_plant,
    hub_over,
    is_refusal,
    needs_hub,
    waiting_query,
)
from verdict import promise

pytestmark = needs_hub

_GATE = """CREATE FUNCTION gate() RETURNS int LANGUAGE plpgsql
  AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN 0; END $$"""
_PLANT = """
CREATE TABLE plain AS SELECT 10 AS n, false AS shown;
CREATE TABLE closing AS TABLE plain;
CREATE TABLE opening AS SELECT unnest(ARRAY[10, 5]) AS n;
CREATE TABLE widening AS TABLE opening;
ALTER TABLE opening ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON opening USING (n = 10);
ALTER TABLE widening ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON widening USING (n = 10);
CREATE TABLE raw AS SELECT 1 AS n;
CREATE FUNCTION factor() RETURNS int STABLE LANGUAGE sql AS 'SELECT 10';
CREATE FUNCTION in_units(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT $1 * factor()';
CREATE FUNCTION unused() RETURNS int RETURN 1;
CREATE VIEW scaled AS SELECT in_units(n) AS n FROM raw"""
_RIGHT = [(10, 0, 10)]
# A reader's sum is 10 before and after each of these commits.
_COMMITS = {
    "plain": "UPDATE plain SET shown = true",
    "closing": """UPDATE closing SET shown = true; CREATE POLICY few ON closing USING (shown);
        ALTER TABLE closing ENABLE ROW LEVEL SECURITY""",
    "opening": "DELETE FROM opening WHERE n = 5; ALTER TABLE opening DISABLE ROW LEVEL SECURITY",
    "widening": "DELETE FROM widening WHERE n = 5; CREATE POLICY rest ON widening USING (true)",
    "scaled": """UPDATE raw SET n = 10;
        CREATE OR REPLACE FUNCTION factor() RETURNS int STABLE LANGUAGE sql AS 'SELECT 1'""",
}


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant()
    lab.historian.primary.sql(_PLANT)
    # The plant must remove no old rows, or replay would cancel the statement.
    with lab.historian.primary.connect() as keeper:
        keeper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
        yield lab


@pytest.fixture(scope="module")
def hub(lab):
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        hub.admin.sql(f"SET search_path = public; {_GATE}")
        yield hub


def sums_around(hub, lab, table, commit):
    query = f"SELECT (SELECT sum(n) FROM plain), gate(), (SELECT sum(n) FROM {table})"
    assert hub.sql(query) == _RIGHT
    with hub.session() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        with waiting_query(hub, query, "advisory") as answer:
            change(lab, commit)
            holder.execute("SELECT pg_advisory_unlock(1)")
            got = answer.result()
    assert hub.sql(query) == _RIGHT
    return got


@pytest.mark.parametrize("table", _COMMITS)
def test_two_sums_that_every_commit_leaves_equal_are_equal(hub, lab, table):
    got = sums_around(hub, lab, table, _COMMITS[table])
    promise(got == _RIGHT or is_refusal(got), f"{got} for {_RIGHT}")


@pytest.mark.parametrize(
    "table, meanwhile",
    [
        ("plain", "CREATE OR REPLACE FUNCTION unused() RETURNS int RETURN 2"),
        ("scaled", "CREATE FUNCTION another() RETURNS int RETURN 1; GRANT ALL ON FUNCTION factor TO reader"),
        ("widening", "UPDATE widening SET n = n; ANALYZE widening"),
    ],
    ids=["unused_function", "new_function", "rows_under_a_policy"],
)
def test_a_statement_outlasts_a_commit_that_leaves_its_rules_alone(hub, lab, table, meanwhile):
    assert sums_around(hub, lab, table, meanwhile) == _RIGHT


@pytest.mark.parametrize(
    "hidden", [["FUNCTION pg_lock_status"], ["pg_depend"], ["pg_proc", "FUNCTION pg_lock_status"]], ids=str
)
def test_a_replaced_function_counts_though_the_plant_hides_a_catalog(create_plant, hidden):
    lab = create_plant()
    lab.historian.primary.sql(_PLANT)
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub, hidden_by_an_old_plant(
        lab, *hidden
    ):
        hub.admin.sql(f"SET search_path = public; {_GATE}")
        with lab.historian.primary.connect() as keeper:
            keeper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
            assert sums_around(hub, lab, "scaled", "CREATE FUNCTION another() RETURNS int RETURN 1") == _RIGHT
            test_two_sums_that_every_commit_leaves_equal_are_equal(hub, lab, "scaled")
    lab.stop()
