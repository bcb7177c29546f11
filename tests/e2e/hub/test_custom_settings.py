"""A person's custom setting never reaches a plant. A query that might read it there fails."""

import psycopg
import pytest
from hub_tools import HUB_SERVERS, fails, hidden_by_an_old_plant, hub_over, needs_hub, rows
from verdict import promise

pytestmark = needs_hub

_PLANT = """
ALTER ROLE reader SET app.tenant = ours;
ALTER DATABASE postgres SET app.units = metric;
CREATE TABLE plain AS SELECT 'ours' AS tenant;
CREATE TABLE bills AS SELECT unnest('{ours, theirs}'::text[]) AS tenant;
ALTER TABLE bills ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON bills
  USING (tenant = current_setting('app.tenant') OR current_setting('app.admin', true) = 'on');
CREATE VIEW direct AS SELECT current_setting('App.Tenant') AS tenant;
CREATE VIEW nested AS TABLE direct;
CREATE VIEW composed AS SELECT current_setting('app.' || 'tenant') AS tenant;
CREATE FUNCTION whose() RETURNS text STABLE RETURN current_setting('app.tenant');
CREATE FUNCTION ask() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN whose(); END';
CREATE VIEW called AS SELECT ask() AS tenant;
CREATE FUNCTION run(OUT t text) STABLE LANGUAGE plpgsql AS $$BEGIN EXECUTE 'TABLE dir' || 'ect' INTO t; END$$;
CREATE VIEW dynamic AS SELECT run() AS tenant;
CREATE FUNCTION tidy(t text) RETURNS text STABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT btrim(t) FROM plain); END';
CREATE VIEW tidied AS SELECT tidy(tenant) AS tenant FROM plain WHERE current_setting('app.units') = 'metric';
CREATE VIEW searches AS SELECT 1 AS id,
  pg_stat_get_xact_numscans('pg_policy'::regclass)
    + pg_stat_get_xact_numscans('pg_policy_polrelid_polname_index'::regclass) AS policies,
  pg_stat_get_xact_numscans('pg_operator'::regclass)
    + pg_stat_get_xact_numscans('pg_operator_oid_index'::regclass)
    + pg_stat_get_xact_numscans('pg_operator_oprname_l_r_n_index'::regclass) AS operators;
SET app.tenant = ours;
CREATE MATERIALIZED VIEW kept AS TABLE direct"""
_OURS = [("ours",)]


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant()
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module")
def hub(lab):
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        yield hub


@pytest.mark.parametrize(
    "table, name, value",
    [
        *((each, "app.tenant", "theirs") for each in "bills direct nested composed called dynamic".split()),
        ("bills", "app.admin", "on"),
        ("tidied", "app.units", "imperial"),
    ],
)
def test_a_setting_is_neither_passed_on_nor_ignored(hub, table, name, value):
    query = f"SELECT tenant FROM {table}"
    with hub.session() as alice:
        assert rows(alice, query) == _OURS
        alice.execute(f"SET {name} = {value}")
        with fails("HV000", f"may read {name}"):
            alice.execute(query)
        alice.execute(f"RESET {name}")
        assert rows(alice, query) == _OURS
    with psycopg.connect(hub.dsn, options=f"-cpgdiode.allow_stale=on -c{name}={value}") as alice:
        with fails("HV000", f"may read {name}"):
            alice.execute(query)


@pytest.mark.parametrize(
    "setting, tables",
    [
        ("app.tenant = theirs", "plain tidied kept"),
        ("app.tenant = ours", "bills nested composed dynamic"),
        (r"app.ten = 'o''k\ €'", "bills nested called"),
    ],
)
def test_a_setting_that_changes_nothing_on_the_plant_is_no_obstacle(hub, setting, tables):
    with hub.session() as alice:
        alice.execute(f"SET {setting}")
        for table in tables.split():
            assert rows(alice, f"SELECT tenant FROM {table} JOIN plain p USING (tenant)") == _OURS


def test_where_a_plant_hides_its_views_any_may_read_a_setting(hub, lab):
    with hidden_by_an_old_plant(lab, "pg_rewrite"), hub.session() as alice:
        alice.execute("SET app.tenant = theirs")
        assert rows(alice, "SELECT tenant FROM plain") == _OURS
        for table in ("bills", "nested"):
            with fails("HV000", "may read app.tenant"):
                alice.execute(f"TABLE {table}")


@pytest.mark.parametrize("hidden", ["pg_proc", "pg_depend", "FUNCTION pg_get_ruledef(oid)"])
def test_views_are_judged_without_the_other_catalogs(hub, lab, hidden):
    with hidden_by_an_old_plant(lab, hidden), hub.session() as alice:
        alice.execute("SET app.user_name = alice")
        for table in ("plain", "nested"):
            assert rows(alice, f"SELECT tenant FROM {table}") == _OURS
        alice.execute("SET app.tenant = theirs")
        for table in ("bills", "nested", "composed", "called", "dynamic"):
            with fails("HV000", "may read app.tenant"):
                alice.execute(f"TABLE {table}")


def test_a_setting_that_changes_between_rescans_is_checked(hub):
    with hub.session() as alice, fails("40001", "may read app.tenant"):
        alice.execute(
            """SELECT set_config('app.tenant', t, true), (SELECT tenant FROM bills WHERE tenant = t)
               FROM unnest('{ours, ours, theirs}'::text[]) t"""
        )


def test_a_rescan_does_not_search_the_catalogs_again(hub):
    with hub.session() as alice:
        alice.execute("SET app.user_name = alice")
        counts = rows(
            alice, "SELECT (SELECT policies FROM searches WHERE id <= i) FROM generate_series(1, 60) i"
        )
    assert len(set(counts)) < 20, counts


def test_a_function_does_not_search_the_catalogs_with_each_call(hub):
    with hub.session() as alice:
        alice.execute(
            """CREATE FUNCTION pg_temp.look(i int) RETURNS bigint STABLE LANGUAGE plpgsql
               AS 'BEGIN RETURN (SELECT operators FROM searches WHERE id <= i); END'"""
        )
        counts = rows(alice, "SELECT pg_temp.look(i) FROM generate_series(1, 60) i")
    promise(len(set(counts)) < 20, counts)
