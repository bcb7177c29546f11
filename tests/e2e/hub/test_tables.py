"""The hub's tables follow the plants', and each person reads with the rights of the mapped role."""

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows, warnings_of
from psycopg import sql

from lab import wait_for

pytestmark = needs_hub

_COLUMNS = """SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute
    WHERE attrelid = %s::regclass AND attnum > 0 ORDER BY attnum"""
_DRIFT = "SELECT column_name, historian, on_plant, on_hub FROM pgdiode.drift WHERE table_name = %s"
_OPAQUE = "read as pgdiode.opaque"


@pytest.fixture(scope="module")
def north(create_plant):
    return create_plant(pg_bin=HUB_SERVERS[0])


@pytest.fixture(scope="module")
def south(create_plant):
    return create_plant(pg_bin=HUB_SERVERS[0], initdb_args=["--encoding=WIN1252"])


@pytest.fixture(scope="module")
def shared_hub(north, south):
    settings = {"postgres.locale": "C", "may_lack": ["public.*", "a*.a*", "public.spans.s"]}
    with hub_over({"north": north, "south": south}, HUB_SERVERS[0], allow_stale=True, **settings) as hub:
        yield hub


@pytest.fixture
def alice(hub):
    with hub.session() as session:
        yield session


@pytest.fixture
def sync_tables(hub):
    """Freezes the supervisor between transactions, so that the test decides when the tables change."""

    def freeze():
        hub.pause(children=False)
        busy = hub.admin.sql(
            "SELECT 1 FROM pg_stat_activity WHERE application_name = 'pgdiode' AND state <> 'idle'"
        )
        if busy:
            hub.resume()
        return not busy

    wait_for(freeze, "the supervisor to be idle", interval=0.1)
    yield lambda: dict(hub.admin.sql("SELECT subject, outcome FROM pgdiode.sync_tables()"))
    hub.resume()


def columns(hub, table):
    return [column for (column,) in hub.sql(_COLUMNS, table)]


def test_each_table_and_view_appears_once_and_the_digest_tells_of_changes(
    hub, alice, north, south, sync_tables
):
    for lab in (north, south):
        change(
            lab,
            """CREATE SCHEMA grid; SET search_path = grid; CREATE TABLE parted (n int) PARTITION BY LIST (n);
            CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1);
            CREATE VIEW seen AS TABLE parted; CREATE MATERIALIZED VIEW kept AS TABLE parted;
            CREATE TABLE hyper (); CREATE TABLE _hyper_1_1_chunk () INHERITS (hyper)""",
        )
    assert sync_tables() == {f"grid.{name}": "created" for name in ("parted", "seen", "kept", "hyper")}
    assert sync_tables() == {}
    assert sorted(rows(alice, "TABLE grid.kept")) == [("north", 1), ("south", 1)]
    # Some tools list only tables and views, and no foreign tables.
    listed = "SELECT table_type FROM information_schema.tables WHERE table_schema = 'grid'"
    assert rows(alice, listed) == [("VIEW",)] * 4

    change(north, "CREATE TABLE grid.part_2 PARTITION OF grid.parted FOR VALUES IN (2); ANALYZE grid.parted")
    change(south, "DROP VIEW grid.seen")
    assert hub.admin.sql("SELECT historian FROM pgdiode_supervisor.look(NULL) WHERE changed") == [("south",)]
    with fails("HV021", 'historian "south" has changed.*"grid.seen" does not exist'):
        alice.execute("TABLE grid.seen")
    assert sync_tables() == {"grid.seen": "altered"}
    with fails("HV021", 'historian "south" lacks.*no table grid.seen'):
        alice.execute("TABLE grid.seen")
    may_lack = """ALTER SERVER south OPTIONS (SET may_lack '["public.*", "a*.a*"{}]')"""
    hub.admin.sql(may_lack.format(', "grid.seen"'))
    assert sync_tables() == {"grid.seen": "altered"}
    assert rows(alice, "TABLE grid.seen") == [("north", 1)]
    assert rows(alice, _DRIFT, "seen") == [(None, "south", "absent", "read as empty")]

    change(south, "CREATE VIEW grid.seen AS SELECT 2 AS n")
    with fails("HV021", 'historian "south" has changed.*"seen" is new there'):
        alice.execute("SELECT count(*) FROM grid.seen")
    for lab in (north, south):
        change(lab, "DROP VIEW grid.seen")
    hub.admin.sql(may_lack.format(""))
    assert sync_tables() == {"grid.seen": "dropped"}


def test_no_value_is_misread_while_columns_drift(hub, alice, north, south, sync_tables):
    for lab in (north, south):
        change(
            lab, "CREATE TABLE t (v int, w int, s varchar(2)); INSERT INTO t VALUES (9, 1, 'a'), (10, 1, 'a')"
        )
    sync_tables()
    hub.admin.sql("CREATE VIEW on_t AS TABLE t")
    alice.execute("PREPARE highest AS SELECT max(v) FROM t; EXECUTE highest")

    change(north, "ALTER TABLE t ADD extra int DEFAULT 5")
    assert sync_tables() == {"public.t": "altered"}
    assert set(rows(alice, "SELECT historian, extra FROM t")) == {("north", 5), ("south", None)}

    change(
        south,
        "ALTER TABLE t ALTER v TYPE text, ALTER w TYPE numeric USING 1.4,"
        " ALTER s TYPE varchar(9), ADD extra int",
    )
    for query, how in {
        "EXECUTE highest": 'column "v" is no longer of type integer',
        "SELECT count(*) FROM t WHERE w = 1": 'column "w" is no longer',
        "SELECT s FROM t": 'column "s" is no longer',
        "SELECT extra FROM t": '"extra" is new there',
    }.items():
        with fails("HV021", f'historian "south" has changed.*{how}'):
            alice.execute(query)
    assert rows(alice, "SELECT count(*) FROM t") == [(4,)]

    with alice.transaction():
        alice.execute("SELECT FROM t")
        assert sync_tables() == {"public.t": "replaced"}
    assert hub.admin.value("SELECT pgdiode.drop_set_aside()") is False
    assert columns(hub, "t") == [
        "historian text",
        "v text",
        "w numeric",
        "s character varying",
        "extra integer",
    ]
    for query in ("TABLE t", "SELECT (SELECT count(v) FROM t) FROM (SELECT 1 AS v) outside"):
        with fails("42804", 'cannot show column "v" of "t"'):
            alice.execute(query)
    assert rows(alice, "SELECT sum(w)::text FROM t") == [("4.8",)]
    left_out = "queries of it fail, since none of the plants' types holds the values of all"
    assert {row for row in rows(alice, _DRIFT, "t") if row[0] != "s"} == {
        ("v", "north", "integer", left_out),
        ("v", "south", "text collated as C", left_out),
        ("w", "north", "integer", "read as numeric"),
    }


def test_a_name_is_compared_as_a_name(hub, alice, north, south):
    tag = "feeder_7/" * 8
    for lab, kind in ((north, "name"), (south, "varchar")):
        change(lab, f"CREATE TABLE points (tag name, mixed {kind}); INSERT INTO points VALUES ('{tag}', 'a')")
    hub.reload()
    assert rows(alice, f"SELECT count(*) FROM points WHERE tag = '{tag}' AND mixed = 'a'") == [(2,)]
    assert rows(alice, "SELECT count(*) FROM points WHERE tag = %s", tag) == [(2,)]
    for test in f"= '{tag}'", f"IN ('a', '{tag}')":
        with fails("42804", 'column "mixed" is of type name on only some plants'):
            alice.execute(f"SELECT FROM points WHERE mixed {test}")
    for number, test in enumerate(["= $1", "IN ($1, 'b')", "= ANY (ARRAY[$1])"]):
        alice.execute(f"PREPARE find{number} AS SELECT count(*) FROM points WHERE mixed {test}")
        for plans in ("custom", "generic"):
            alice.execute(f"SET plan_cache_mode = force_{plans}_plan")
            assert rows(alice, f"EXECUTE find{number} ('a')") == [(2,)]
            with fails("42804", 'column "mixed" is of type name on only some plants'):
                alice.execute(f"EXECUTE find{number} ('{tag}')")
    with fails("42804", 'column "mixed" is of type name on only some plants'):
        alice.execute("SELECT FROM points WHERE mixed = ANY (%s)", [["a", tag]])
    assert rows(alice, "SELECT count(*) FROM points WHERE mixed::name = %s", tag) == [(0,)]


def test_text_is_ordered_alike_wherever_the_work_is_done(hub, alice, north, south):
    if not hub.sql("SELECT 1 FROM pg_collation WHERE collname = 'en-x-icu'"):
        pytest.skip("this PostgreSQL has no ICU")
    for lab in (north, south):
        change(
            lab,
            """CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
            CREATE TABLE names (spoken text COLLATE "en-x-icu", bytes text, loose text COLLATE blind);
            INSERT INTO names VALUES ('a', 'é', 'x'), ('B', '€', 'X')""",
        )
    hub.reload()
    # The euro sign comes before the letter in WIN1252, and after it in UTF-8.
    query = "SELECT min(spoken), min(bytes) FROM names WHERE historian = 'south'"
    assert rows(alice, query) == [("a", "é")]
    for column, first in (("spoken", "a"), ("bytes", "é")):
        assert rows(alice, f"SELECT {column} FROM names WHERE historian = 'south' ORDER BY 1 LIMIT 1") == [
            (first,)
        ]
    with fails("42883", "pgdiode.opaque"):  # The plants would count 4, and the hub's collations 2.
        alice.execute("SELECT count(*) FROM names WHERE loose = 'x'")
    assert rows(alice, "SELECT count(*) FROM names WHERE loose::text = 'x'") == [(2,)]
    assert {(row[0], row[3]) for row in rows(alice, _DRIFT, "names")} == {("loose", _OPAQUE)}


def test_a_type_that_the_hub_lacks_can_be_read_but_does_not_pass_for_text(alice, north, sync_tables):
    change(
        north,
        """CREATE EXTENSION citext; CREATE TYPE band AS RANGE (subtype = float8);
        CREATE TYPE phase AS ENUM ('r', 'b'); CREATE DOMAIN volts AS int;
        CREATE TABLE rare AS SELECT 9::money AS price, 'Pump'::citext AS tag, band(9, 10),
          '{r}'::phase[] AS phases, '{9}'::volts[] AS taps, 'Fan' AS later, name 'Ann' AS owner;
        INSERT INTO rare DEFAULT VALUES""",
    )
    sync_tables()
    opaque = {"price": "$9.00", "tag": "Pump", "band": "[9,10)", "phases": "{r}", "taps": "{9}"}
    for column, value in opaque.items():
        assert rows(alice, f"SELECT {column} FROM rare") == [(value,), (None,)]
        for condition in (f"{column}::text = '{value}'", f"{column} IS NOT NULL", "owner = 'Ann'"):
            assert rows(alice, f"SELECT {column} FROM rare WHERE {condition}") == [(value,)]
            assert last_query(alice, "rows")["north"] == 1
        for use in (
            "FROM rare WHERE {0} = '{1}'",
            "FROM rare WHERE {0} < '{1}'",
            "FROM rare WHERE {0} LIKE 'p_mp'",
            "FROM rare ORDER BY {0}",
            "FROM rare GROUP BY {0}",
            "max({0}) FROM rare",
            "{0} || '{1}' FROM rare",
            "{0} || later FROM rare",
            "later || {0} FROM rare",
            "to_jsonb({0}) FROM rare",
        ):
            with fails("42883", "pgdiode.opaque"):
                alice.execute("SELECT " + use.format(column, value))
    drift = rows(alice, _DRIFT, "rare")
    assert {row[0] for row in drift if row[3] == _OPAQUE} == set(opaque)

    change(north, "ALTER TABLE rare ALTER later TYPE citext")
    with fails("HV021", 'column "later" is no longer of type text'):
        alice.execute("SELECT FROM rare WHERE later = 'fan'")


def test_a_query_may_have_characters_that_a_plants_encoding_lacks(hub, alice, north, south):
    change(north, "CREATE TABLE units AS SELECT unnest('{Ω,°C,V}'::text[]) AS unit")
    change(south, "CREATE TABLE units AS SELECT unnest('{°C,V}'::text[]) AS unit")
    hub.reload()
    assert rows(alice, "SELECT historian FROM units WHERE unit = 'Ω'") == [("north",)]
    join = "SELECT count(*) FROM units JOIN (VALUES ('{}'), ('°C')) v (unit) USING (unit)"
    assert rows(alice, join.format("Ω")) == [(3,)]
    for query in (join.format("€"), "SELECT FROM units WHERE unit = '°C'"):
        alice.execute(query)
        assert last_query(alice, "rows") == {"north": 1, "south": 1}


def test_characters_are_not_counted_by_a_plant_in_sql_ascii(hub, alice, north, create_plant, monkeypatch):
    monkeypatch.setenv("PGCLIENTENCODING", "UTF8")  # Or psycopg would give the lab bytes.
    old = create_plant(pg_bin=HUB_SERVERS[0], initdb_args=["--encoding=SQL_ASCII"])
    old.start()
    old.wait_until_ready()
    change(old, "CREATE TABLE raw AS SELECT '°C' AS unit")
    with hub.also(historian=[hub.entry("old", old.historian)]):
        for test in ("length(unit) = 2", "unit LIKE '_C'", "unit LIKE ANY ('{__}')", "left(unit, 1) = '°'"):
            assert rows(alice, f"SELECT unit FROM raw WHERE {test}") == [
                ("°C",)
            ], test  # The plant would count three.

        # A catalog that cannot be read keeps no other plant from being followed.
        change(old, r"DO $$ BEGIN EXECUTE E'CREATE TABLE \xff ()'; END $$")
        change(north, "CREATE TABLE beside_old ()")
        hub.reload()
        assert rows(alice, "SELECT count(*) FROM beside_old") == [(0,)]
        assert 'historian "old" is unanswered: invalid byte sequence' in str(hub.status()["warnings"])
    old.stop()


def test_each_cursor_warns_of_a_historian_that_it_leaves_out(hub, north):
    change(north, "CREATE TABLE fetched ()")
    mappings = [{"role": "nobody", "for": ["carol"], "historians": ["south"]}, {"role": "reader"}]
    hub.reload({"person": [hub.person("carol")], "mapping": mappings})
    with hub.session("carol") as carol:
        warnings = warnings_of(carol)
        carol.execute("SET pgdiode.allow_partial = on")
        carol.execute("BEGIN; DECLARE a CURSOR FOR TABLE fetched; DECLARE b CURSOR FOR TABLE fetched")
        for cursor in "ab":
            carol.execute(f"FETCH ALL {cursor}")
    assert warnings == ['historian "south" refuses this reader, and is left out'] * 2


def test_an_enum_keeps_its_order_while_plants_add_labels(hub, alice, north, south, sync_tables):
    for lab in (north, south):
        change(lab, "CREATE TYPE level AS ENUM ('low', 'high')")
        change(lab, "CREATE TABLE alarms AS SELECT unnest('{low,high}'::level[]) AS level")
    sync_tables()
    above = "SELECT level, count(*) FROM alarms WHERE level > 'low' GROUP BY 1 ORDER BY 1"
    assert rows(alice, above) == [("high", 2)]
    assert rows(alice, _DRIFT, "alarms") == []

    change(south, "ALTER TYPE level ADD VALUE 'mi''d' BEFORE 'high'")
    change(south, "INSERT INTO alarms VALUES ('mi''d')")
    with fails("22P02", 'invalid input value for enum.*historian "south"'):
        alice.execute(above)
    ((enum,),) = rows(alice, "SELECT DISTINCT pg_typeof(level)::text FROM alarms WHERE historian = 'north'")
    assert sync_tables() == {f"ALTER TYPE {enum} ADD VALUE 'mi''d' BEFORE 'high'": "labelled"}
    assert rows(alice, above) == [("mi'd", 1), ("high", 2)]
    assert rows(alice, "SELECT historian FROM alarms WHERE level = 'mi''d'") == [("south",)]

    change(north, "ALTER TYPE level ADD VALUE 'trip'")
    sync_tables()
    assert {row[3] for row in rows(alice, _DRIFT, "alarms")} == {_OPAQUE}
    assert hub.sql("TABLE pg_enum") == []


def test_no_field_is_misread_while_a_composite_type_changes(hub, alice, north, south, sync_tables):
    change(north, "CREATE TYPE span AS (low int, high int); CREATE TABLE spans AS SELECT (1, 2)::span AS s")
    change(south, "CREATE TABLE spans AS SELECT")
    sync_tables()
    query = "SELECT (s).low FROM spans ORDER BY 1"
    assert rows(alice, query) == [(1,), (None,)]
    for alterations, low in (
        (['RENAME ATTRIBUTE low TO "a\'; --"', "RENAME ATTRIBUTE high TO low"], 2),
        (["ADD ATTRIBUTE more text"], 2),
        (["DROP ATTRIBUTE more, DROP ATTRIBUTE low, ADD ATTRIBUTE low float4"], None),
    ):
        change(north, ";".join(f"ALTER TYPE span {each}" for each in alterations))
        with fails("HV021", 'historian "north" has changed.*field'):
            alice.execute(query)
        assert sync_tables() == {"public.spans": "replaced"}
        assert rows(alice, query) == [(low,), (None,)]

    change(north, "ALTER TYPE span ADD ATTRIBUTE price money")
    sync_tables()
    assert columns(hub, "spans") == ["historian text", "s text"]
    assert "the hub lacks a field's type" in rows(alice, _DRIFT, "spans")[0][3]
    assert hub.admin.sql("TABLE pgdiode.present_composites") == []


def test_names_from_the_plants_stay_text(hub, alice, north):
    odd = """a"b'; DROP SCHEMA pgdiode; -- \\ $$ %s {x,y}=é"""
    name = sql.Identifier(odd)
    (hub.sql_dir / "any.sql").write_text("CREATE TABLE mine ()")
    change(
        north,
        sql.SQL(
            """CREATE SCHEMA {0}; CREATE TYPE {0} AS ENUM ('on');
            CREATE TABLE {0}.{0} AS SELECT 'on'::{0} AS {0}, 7 AS historian, 8 AS "select";
            CREATE SCHEMA pgdiode; CREATE TABLE pgdiode.extra ();
            CREATE SCHEMA pgdiode_supervisor CREATE TABLE more ()"""
        ).format(name),
    )
    try:
        hub.reload()
        cursor = alice.execute(sql.SQL("SELECT * FROM {0}.{0} WHERE {0} = 'on'").format(name))
        assert [column.name for column in cursor.description] == [
            "historian",
            odd,
            "plant_historian",
            "select",
        ]
        assert cursor.fetchall() == [("north", "on", 7, 8)]
        reason = "the schema pgdiode is the hub's own"
        assert (None, "north", "present", f"not followed: {reason}") in rows(alice, _DRIFT, "extra")
        assert f"table pgdiode.extra does not follow the plants': {reason}" in hub.status()["warnings"]
        assert not hub.value("SELECT has_schema_privilege('pgdiode_supervisor', 'USAGE')")
    finally:
        change(north, sql.SQL("DROP TABLE pgdiode.extra, pgdiode_supervisor.more, {0}.{0}").format(name))


def test_a_person_reads_as_the_mapped_role_or_is_refused_by_name(hub, alice, north, south):
    for lab in (north, south):
        change(
            lab,
            "CREATE VIEW me AS SELECT current_user AS role, current_setting('application_name') AS person",
        )
    change(north, "CREATE USER crew PASSWORD 'crew' IN ROLE pgdiode_readers")
    (hub.sql_dir / "shared.sql").write_text(
        "CREATE FUNCTION lend() RETURNS SETOF me SECURITY DEFINER BEGIN ATOMIC TABLE me; END;"
        "CREATE VIEW shared AS SELECT * FROM lend()"
    )
    hub.reload({"person": [hub.person("alice"), hub.person("bob")]})
    everywhere = "SELECT role, person FROM shared ORDER BY historian"
    with hub.session("bob") as bob:
        assert rows(bob, everywhere) == [("reader", "bob")] * 2
        hub.reload({"mapping": [{"role": "crew", "for": "bob", "historians": "north"}, {"role": "reader"}]})
        assert rows(bob, everywhere) == [("crew", "bob"), ("reader", "bob")]
        assert rows(alice, everywhere) == [("reader", "alice")] * 2
        assert rows(bob, "SELECT DISTINCT umoptions FROM pg_user_mappings") == [(None,)]

        hub.reload({"mapping": [{"role": "crew", "for": "bob"}, {"role": "reader"}]})
        with fails("42501", 'historian "south" refuses this reader'):
            bob.execute(everywhere)
        assert ("south", "refused") in rows(bob, "SELECT historian, state FROM pgdiode.historians")
        warnings = warnings_of(bob)
        bob.execute("SET pgdiode.allow_partial = on")
        assert rows(bob, everywhere) == [("crew", "bob")]
        assert 'historian "south" refuses this reader, and is left out' in warnings
        assert last_query(bob, "outcome")["south"] == "refused"


def test_bad_options_and_a_readers_use_of_the_supervisors_interface_are_refused(hub, alice):
    for option, sqlstate, words in (
        ("mirrors '{host=example.invalid port=1}'", "HV024", "not a mirror's address"),
        ("mirrors '{hostaddr=127.0.0.1 port=1 password=x}'", "HV024", "not a mirror's address"),
        ("mirrors 'one'", "22P02", "malformed array"),
        ("password 'x'", "HV00D", 'invalid option "password"'),
    ):
        with fails(sqlstate, words):
            hub.admin.sql(f"CREATE SERVER bad FOREIGN DATA WRAPPER pgdiode OPTIONS ({option})")
    with fails("HV00D", 'invalid option "password"'):
        hub.admin.sql("CREATE USER MAPPING FOR alice SERVER north OPTIONS (user 'crew', password 'crew')")
    for statement in (
        "SELECT pgdiode.ask('SELECT 1', NULL)",
        "SELECT pgdiode.sync_tables()",
        "SET pgdiode.max_pull = '9GB'",
    ):
        with fails("42501", "permission denied"):
            alice.execute(statement)
