"""A hub makes its shared views and local tables again under its readers, and a failure opens nothing."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, needs_hub, outcome, refused_reload, rows

from lab import wait_for
from lab.hub import major_of

pytestmark = needs_hub

_UNTIL_A_QUERY_WAITS = """DO $$ BEGIN
  WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP;
END $$"""


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE notes ()")
    return lab


@pytest.fixture(scope="module", params=sorted({*HUB_SERVERS[:1], *HUB_SERVERS[-1:]}), ids=major_of)
def shared_hub(lab, request):
    """One plant stands for two."""
    with hub_over({"north": lab, "south": lab}, request.param, allow_stale=True) as hub:
        yield hub


@pytest.fixture(autouse=True)
def follow(hub, lab):
    """`follow(statements)` changes the plant, and returns once the hub has followed."""

    def follow(statements):
        change(lab, statements)
        hub.reload()

    follow(
        """DROP TABLE IF EXISTS meters, meters_2027; DROP SCHEMA IF EXISTS corporate CASCADE;
        CREATE TABLE meters AS SELECT 'm'::varchar(20) AS name, 10 AS kwh"""
    )
    return follow


def use_files(hub, *texts):
    for number, text in enumerate(texts, 1):
        (hub.sql_dir / f"{number}.sql").write_text(text)
    hub.reload()


def export(session, source):
    with session.cursor().copy(f"COPY {source} TO STDOUT") as lines:
        return len(list(lines))


@pytest.mark.parametrize("source", ["assets", "(TABLE shown)"])
def test_an_export_that_waits_for_the_files_is_never_empty(hub, source):
    file = "CREATE TABLE assets AS SELECT generate_series(1, 100) AS id; CREATE VIEW shown AS TABLE assets;"
    use_files(hub, file)
    (hub.sql_dir / "2.sql").write_text(_UNTIL_A_QUERY_WAITS)
    sleeping = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    with hub.session() as alice, ThreadPoolExecutor(1) as pool:
        reloading = pool.submit(hub.reload)
        wait_for(lambda: hub.admin.sql(sleeping), "the files to run", interval=0.05)
        with fails("40001", 'made table "assets" again'):
            export(alice, source)
        reloading.result()
        assert export(alice, source) == 100


_FUNCTIONS = """CREATE SCHEMA corporate; CREATE TABLE corporate.rates AS SELECT 3 AS rate;
CREATE FUNCTION corporate.cost(kwh int) RETURNS int STABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN cost.kwh * (SELECT rate FROM corporate.rates); END';
CREATE FUNCTION vat(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + 1; END';
CREATE FUNCTION corporate.vat(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + 2; END';"""


def outcome_beside_a_run(hub, session, query, file):
    """The query begins after the former functions have been dropped, and before that is committed."""
    sleeping = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    with ThreadPoolExecutor(1) as pool:
        reloading = pool.submit(use_files, hub, f"{file}; {_UNTIL_A_QUERY_WAITS}")
        wait_for(lambda: hub.admin.sql(sleeping), "the files to run", interval=0.05)
        answer = outcome(session, query)
        reloading.result()
    return answer


@pytest.mark.parametrize(
    "query, answer",
    [("SELECT vat(1), corporate.vat(1)", (2, 3)), ("EXECUTE vat", (2,)), ("SELECT corporate.cost(2)", (6,))],
)
def test_a_query_outlasts_a_run_that_makes_its_functions_again(hub, query, answer):
    use_files(hub, _FUNCTIONS)
    with hub.session() as alice:
        alice.execute("PREPARE vat AS SELECT vat(1); EXECUTE vat")
        assert outcome_beside_a_run(hub, alice, query, _FUNCTIONS) == [answer]
        with fails("42501", "permission denied for schema"):
            alice.execute("SELECT pgdiode_former_functions.cost(2)")


@pytest.mark.parametrize(
    "file, sqlstate",
    [
        (_FUNCTIONS.replace("n + 2", "n + 5"), "40001"),
        (f"{_FUNCTIONS} REVOKE ALL ON FUNCTION vat FROM PUBLIC", "42501"),
    ],
    ids=["changed", "revoked"],
)
def test_a_query_keeps_no_function_that_the_files_have_taken_away(hub, file, sqlstate):
    use_files(hub, _FUNCTIONS)
    with hub.session() as alice:
        answer = outcome_beside_a_run(hub, alice, "SELECT corporate.vat(1), vat(1)", file)
    assert getattr(answer, "sqlstate", answer) == sqlstate


def test_the_files_run_again_for_a_new_table_person_or_historian(hub, lab, follow):
    use_files(
        hub,
        """CREATE TABLE listed AS SELECT viewname AS name FROM pg_views
        UNION SELECT rolname FROM pg_roles UNION SELECT srvname FROM pg_foreign_server""",
    )
    count = "SELECT count(*) FROM listed WHERE name IN ('meters_2027', 'bob', 'east')"
    follow("CREATE TABLE meters_2027 ()")
    assert hub.value(count) == 1
    hub.reload({"person": [hub.person("alice"), hub.person("bob")]})
    assert hub.value(count) == 2
    hub.reload({"historian": [*hub.config()["historian"], hub.entry("east", lab.historian)]})
    assert hub.value(count) == 3


@pytest.mark.parametrize(
    "made",
    [
        "CREATE TEMP VIEW meters AS SELECT kwh FROM public.meters WHERE historian = 'north'",
        "CREATE TEMP TABLE meters AS SELECT 1 AS bay, 'pump'::kind",
        "CREATE TEMP TABLE meters (n int DEFAULT seven())",
        "CREATE FUNCTION pg_temp.eight() RETURNS int RETURN seven() + 1",
    ],
)
def test_a_session_ends_before_it_loses_a_temporary_object_and_no_other_does(hub, follow, made):
    use_files(hub, "CREATE TYPE kind AS ENUM ('pump'); CREATE FUNCTION seven() RETURNS int RETURN 7")
    with contextlib.closing(hub.session()) as dependent, hub.session() as other:
        dependent.execute(made)
        other.execute("CREATE TEMP TABLE copied AS TABLE meters; CREATE TEMP VIEW mine AS TABLE notes")
        before = rows(dependent, "SELECT count(*) FROM meters")
        hub.reload({"person": [hub.person("alice"), hub.person("bob")]})
        (hub.sql_dir / "2.sql").write_text("mistake")
        assert "syntax error" in refused_reload(hub, {})
        (hub.sql_dir / "2.sql").unlink()
        assert rows(dependent, "SELECT count(*) FROM meters") == before

        if "VIEW" not in made:  # Only the files' own change takes their objects away.
            follow("ALTER TABLE meters ALTER name TYPE varchar(30)")
            assert rows(dependent, "SELECT count(*) FROM meters") == before
            (hub.sql_dir / "2.sql").write_text("CREATE TABLE more ()")
        follow("ALTER TABLE meters ALTER name TYPE varchar(40)")
        with pytest.raises(psycopg.OperationalError):
            dependent.execute("TABLE meters")
        assert rows(other, "SELECT sum(kwh), (SELECT count(*) FROM mine) FROM copied") == [(20, 0)]


@pytest.mark.parametrize(
    "closing",
    [
        "CALL lock_down()",
        "ALTER TABLE pay SET SCHEMA closed",
        "ALTER TABLE pay DROP amount",
        "DELETE FROM pay",
        "CREATE OR REPLACE VIEW bonus AS SELECT 0 AS amount",
    ],
)
def test_no_reader_gains_by_a_file_that_fails(hub, follow, closing):
    use_files(
        hub,
        """CREATE TABLE pay AS SELECT 9 AS amount; CREATE VIEW bonus AS SELECT 9 AS amount;
        CREATE SCHEMA closed; REVOKE ALL ON SCHEMA closed FROM PUBLIC;
        CREATE PROCEDURE lock_down() LANGUAGE sql AS 'REVOKE ALL ON pay FROM PUBLIC'""",
        f"{closing}; CREATE VIEW used AS SELECT kwh FROM meters",
    )
    follow("ALTER TABLE meters RENAME kwh TO mwh")
    assert hub.sql("SELECT to_regclass('pay'), to_regclass('bonus')") == [(None, None)]


def test_a_failing_file_of_new_views_takes_no_other_with_it(hub, follow):
    use_files(
        hub,
        "CREATE TABLE pay AS SELECT 9",
        """CREATE SCHEMA mine; CREATE OR REPLACE VIEW mine.policy AS SELECT kwh FROM meters;
        COMMENT ON VIEW mine.policy IS 'Do not revoke'; GRANT SELECT ON mine.policy TO alice""",
    )
    follow("ALTER TABLE meters RENAME kwh TO mwh")
    assert hub.sql("SELECT to_regclass('mine.policy'), * FROM pay") == [(None, 9)]


def test_only_the_views_of_a_changed_table_are_made_again_with_their_rights(hub, follow):
    use_files(
        hub,
        """CREATE SCHEMA mine; SET search_path = mine, public; CREATE TABLE kinds AS SELECT 'm' AS name;
        CREATE VIEW other AS TABLE notes; CREATE VIEW every AS SELECT * FROM meters JOIN kinds USING (name);
        CREATE VIEW closed WITH (security_barrier) AS TABLE every; REVOKE ALL ON closed FROM PUBLIC;
        GRANT SELECT (kwh) ON closed TO alice; COMMENT ON COLUMN closed.kwh IS 'Today''s'""",
    )
    kept = "SELECT 'mine.kinds'::regclass::oid, 'mine.other'::regclass::oid"
    before = hub.sql(kept)
    for change_of_table, kwh in ("ADD more int", 20), ("ALTER kwh TYPE numeric USING 0.25", 0.5):
        follow(f"ALTER TABLE meters {change_of_table}; CREATE TABLE IF NOT EXISTS meters_2027 ()")
        assert hub.sql("SELECT count(more) FROM mine.every") == [(0,)]
        assert hub.value("SELECT sum(kwh) FROM (SELECT kwh FROM mine.closed) c") == kwh
        with fails("42501", "permission denied for view closed"):
            hub.sql("SELECT name FROM mine.closed")
        marks = "SELECT reloptions, col_description(oid, 3) FROM pg_class WHERE relname = 'closed'"
        assert hub.sql(marks) == [(["security_barrier=true", "security_invoker=true"], "Today's")]
        assert hub.sql(kept) == before
    assert hub.admin.sql("TABLE pgdiode.set_aside") == []


def test_a_revoke_without_effect_fails_its_file(hub):
    table = "SET client_min_messages = error; CREATE TABLE pay (id int, amount int);"
    for revoke, words in {
        "ALL ON notes FROM PUBLIC": 'no privileges could be revoked for "notes"',
        "USAGE ON SCHEMA public FROM PUBLIC": 'no privileges could be revoked for "public"',
        "SELECT ON pay FROM alice": 'a REVOKE on "pay" has no effect',
        "SELECT (amount) ON pay FROM PUBLIC": 'a REVOKE on "pay" has no effect',
    }.items():
        (hub.sql_dir / "1.sql").write_text(f"{table} REVOKE {revoke}")
        assert words in refused_reload(hub, {})
    use_files(hub, f"{table} REVOKE ALL ON pay FROM alice;" + "REVOKE ALL ON pay FROM PUBLIC;" * 2)
    with fails("42501", "permission denied"):
        hub.sql("TABLE pay")


@pytest.mark.parametrize(
    "right, name",
    [
        ("SELECT ON ALL TABLES IN SCHEMA hr", "pay"),
        ("ALL ON SCHEMA hr", "hr"),
        ("EXECUTE ON FUNCTION hr.top", "top"),
        ("ALL ON ALL FUNCTIONS IN SCHEMA hr", "top"),
    ],
)
def test_a_revoke_of_a_schema_or_a_function_counts_or_fails_its_file(hub, right, name):
    file = f"""CREATE SCHEMA hr; CREATE TABLE hr.pay (id serial PRIMARY KEY); CREATE TABLE other ();
        GRANT SELECT ON hr.pay_id_seq TO PUBLIC; CREATE PROCEDURE hr.rest() LANGUAGE sql AS '';
        CREATE FUNCTION hr.top() RETURNS int RETURN 9; REVOKE {right} FROM alice;"""
    (hub.sql_dir / "1.sql").write_text(file)
    assert f'a REVOKE on "{name}" has no effect' in refused_reload(hub, {})
    use_files(hub, f"{file} REVOKE {right} FROM PUBLIC")
    with fails("42501", "permission denied"):
        hub.sql("SELECT hr.top() FROM hr.pay")


def test_a_plants_schema_does_not_open_a_files_schema_of_that_name(hub, follow):
    use_files(
        hub,
        """CREATE SCHEMA IF NOT EXISTS corporate; REVOKE ALL ON SCHEMA corporate FROM PUBLIC;
        CREATE TABLE corporate.pay ()""",
    )
    follow("CREATE SCHEMA corporate CREATE TABLE sites (); ALTER TABLE meters ADD more int")
    with fails("42P01", "does not exist"):
        hub.sql("TABLE corporate.pay")
    follow("DROP SCHEMA corporate CASCADE")
    with fails("42501", "permission denied for schema"):
        hub.sql("TABLE corporate.pay")


def test_nothing_of_a_file_stays_with_the_superuser(hub, follow):
    use_files(
        hub,
        """PREPARE once AS SELECT; CREATE TEMP TABLE pg_class (); CREATE TABLE made ();
        DO $$ DECLARE f regprocedure; BEGIN
          FOR f IN SELECT oid FROM pg_proc WHERE proowner = current_user::regrole LOOP
            EXECUTE format('GRANT EXECUTE ON ROUTINE %s TO alice', f);
          END LOOP;
        END $$""",
    )
    follow("ALTER TABLE meters ADD more int")
    assert hub.sql("TABLE made") == []
    with fails("42501", "permission denied"):
        hub.sql("SELECT pgdiode.run_sql_file('')")
