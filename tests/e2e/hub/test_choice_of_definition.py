"""A call on a hub reaches the definition that the plant itself would choose, or fails."""

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, is_refusal, needs_hub, outcome, rows

pytestmark = needs_hub

_BOTH = """
CREATE DOMAIN kilovolts AS numeric; CREATE DOMAIN tenths AS int; CREATE DOMAIN label AS text;
CREATE TABLE readings AS SELECT 1499 AS raw, 230::numeric AS volts, 20::kilovolts AS kv, 2.5::real AS value;
CREATE TABLE tags (name text, caption text); INSERT INTO tags VALUES ('BAY07', NULL);
CREATE FUNCTION caption(t tags) RETURNS text STABLE RETURN coalesce(t.caption, t.name);
CREATE FUNCTION in_volts(v float8) RETURNS float8 IMMUTABLE RETURN v;
CREATE FUNCTION in_volts(v kilovolts) RETURNS float8 IMMUTABLE RETURN v * 1000;
CREATE FUNCTION rating(n int) RETURNS kilovolts IMMUTABLE RETURN n;
CREATE FUNCTION ratings() RETURNS TABLE (kv kilovolts) STABLE BEGIN ATOMIC SELECT 11; END;
CREATE FUNCTION kind(n int) RETURNS text IMMUTABLE RETURN 'number';
CREATE FUNCTION kind(n label) RETURNS text IMMUTABLE RETURN 'label';
CREATE FUNCTION abs(v tenths) RETURNS int IMMUTABLE RETURN pg_catalog.abs(v::int) / 10;
CREATE FUNCTION round(v real) RETURNS float8 RETURN round(v::numeric, 2);
"""
_OWN = """
CREATE FUNCTION to_kv(raw {0}) RETURNS {0} IMMUTABLE RETURN raw / 1000;
CREATE FUNCTION per(a {0}, b {0}) RETURNS {0} IMMUTABLE RETURN a / b;
CREATE OPERATOR // (LEFTARG = {0}, RIGHTARG = {0}, FUNCTION = per);
CREATE FUNCTION limits(tag {0}) RETURNS TABLE ({1} int, {2} int) STABLE BEGIN ATOMIC SELECT 1, 2; END;
CREATE TABLE levels AS SELECT (-25)::{3} AS level;
CREATE TABLE month_1 AS TABLE levels"""


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {"north": create_plant(), "south": create_plant()}
    labs["north"].historian.primary.sql(_BOTH + _OWN.format("numeric", "high", "low", "int"))
    labs["south"].historian.primary.sql(_BOTH + _OWN.format("int", "low", "high", "tenths"))
    return labs


@pytest.fixture(scope="module")
def shared_hub(labs):
    family = [{"name": "months", "tables": "month_*"}]
    with hub_over(labs, HUB_SERVERS[-1], allow_stale=True, family=family) as hub:
        yield hub


def on_both(hub, labs, name, columns, source):
    """The plant's own answer, and the hub's for that historian."""
    own = labs[name].historian.primary.sql(f"SELECT {columns} FROM {source.replace('months', 'month_1')}")
    with hub.session() as alice:
        return own, outcome(alice, f"SELECT {columns} FROM {source} WHERE historian = '{name}'")


@pytest.mark.parametrize(
    "columns, source",
    [
        ("to_kv(raw)::float8", "readings"),
        ("(raw // 1000)::float8", "readings"),
        ("low, high", "limits(1)"),
        ("abs(level)", "levels"),
        ("abs(level)", "months"),
    ],
)
def test_a_plant_with_other_types_refuses_the_call_that_another_answers(shared_hub, labs, columns, source):
    own, got = on_both(shared_hub, labs, "south", columns, source)
    assert got == own
    _, got = on_both(shared_hub, labs, "north", columns, source)
    assert is_refusal(got) and "north" in str(got), got


def test_a_column_whose_domain_differs_is_read_like_any_other(shared_hub):
    assert shared_hub.sql("SELECT sum(level), max(abs(level::int)) FROM levels") == [(-50, 25)]


@pytest.mark.parametrize(
    "columns, source",
    [
        ("in_volts(volts), in_volts(kv), in_volts(raw)", "readings"),
        ("in_volts(rating(raw))", "readings"),
        ("in_volts(kv)", "ratings()"),
        ("kind('1'), kind(raw)", "readings"),
    ],
)
def test_a_domain_chooses_among_functions_as_on_the_plant(shared_hub, labs, columns, source):
    own, got = on_both(shared_hub, labs, "north", columns, source)
    assert got == own


def test_a_function_of_a_tables_row_is_not_taken_for_its_column(shared_hub):
    with fails("0A000", "cannot call the plants' own function public.caption"):
        shared_hub.sql("SELECT caption(t) FROM tags t")
    assert shared_hub.sql("SELECT DISTINCT t.caption, name(t) FROM tags t") == [(None, "BAY07")]


def test_a_function_that_has_changed_gets_a_new_stub(hub, labs):
    for lab in labs.values():
        change(lab, "ALTER FUNCTION round(real) STABLE")
    hub.reload()
    assert hub.sql("SELECT DISTINCT round(value) FROM readings") == [(2.5,)]


def test_a_readers_plpgsql_works_expressions_out_as_postgresql_does(hub):
    (hub.sql_dir / "code.sql").write_text(
        """CREATE FUNCTION note() RETURNS bool LANGUAGE plpgsql
             AS $$ BEGIN PERFORM set_config('report.noted', 'yes', false); RETURN false; END $$;
           CREATE FUNCTION share(n int, done bool) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
             IF note() OR done THEN RETURN CASE WHEN note() THEN 100 / n ELSE 7 END; END IF; END $$"""
    )
    hub.reload()
    with hub.session() as alice:
        assert rows(alice, "SELECT share(0, true)") == [(7,)]
        assert rows(alice, "SHOW report.noted") == [("yes",)]
