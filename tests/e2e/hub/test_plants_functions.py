"""The plants' own functions and operators work by their names, and run on the plant of each row."""

import pytest
from hub_tools import BY_AGE, HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows, waiting_query

from lab import wait_for
from lab.hub import major_of
from lab.primary import READER

pytestmark = needs_hub

_PLANT = """
CREATE TYPE quality AS ENUM ('good', 'bad'); CREATE DOMAIN tagname AS text;
CREATE TABLE readings AS
  SELECT i AS id, ('tag' || i % 2)::tagname AS tag, i::float8 AS value, 'good'::quality AS q
  FROM generate_series(1, 6) i;
CREATE FUNCTION to_kv(v float8) RETURNS float8 IMMUTABLE RETURN v * {factor};
CREATE FUNCTION scaled(v float8, gain int DEFAULT {factor}, base int DEFAULT 0) RETURNS float8
  STABLE RETURN v * gain + base;
CREATE FUNCTION factor() RETURNS int STABLE RETURN {factor};
CREATE FUNCTION total(VARIADIC int[]) RETURNS int8 STABLE RETURN (SELECT sum(i) + {factor} FROM unnest($1) i);
CREATE FUNCTION label(t tagname, q quality) RETURNS tagname STABLE RETURN concat(t, q, {factor});
CREATE FUNCTION near(a float8, b int) RETURNS bool IMMUTABLE RETURN abs(a - b) < {factor};
CREATE OPERATOR ~~~ (LEFTARG = float8, RIGHTARG = int, FUNCTION = near);
CREATE SCHEMA "Reports"; GRANT USAGE ON SCHEMA "Reports" TO PUBLIC;
CREATE FUNCTION "Reports".trend(name text, since int DEFAULT {factor})
  RETURNS TABLE (id int, kv float8, historian quality) STABLE LANGUAGE sql
  AS 'SELECT id, to_kv(value), q FROM readings WHERE tag = name AND id >= since';
CREATE FUNCTION newest() RETURNS SETOF readings STABLE LANGUAGE sql
  AS 'SELECT * FROM readings ORDER BY id DESC LIMIT {factor}';
CREATE FUNCTION extremes(OUT low float8, OUT high float8) STABLE LANGUAGE sql
  AS 'SELECT min(value), to_kv(max(value)) FROM readings';
CREATE FUNCTION steps(n int) RETURNS SETOF int IMMUTABLE LANGUAGE sql
  AS 'SELECT generate_series(1, n * {factor})';

CREATE COLLATION letters (LOCALE = 'C.UTF-8'); CREATE TABLE words AS SELECT 'é' COLLATE letters AS word;
CREATE FUNCTION shout(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(t)';

CREATE FUNCTION noisy(float8) RETURNS float8 RETURN random();
CREATE FUNCTION noises() RETURNS SETOF float8 LANGUAGE sql AS 'SELECT random()';
CREATE FUNCTION unlike(int) RETURNS {result} STABLE RETURN 1;
CREATE FUNCTION worst() RETURNS quality STABLE RETURN 'bad'::quality;
CREATE FUNCTION become(tenant text) RETURNS text STABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN set_config('app.tenant', tenant, false); END $$;
CREATE VIEW tenants AS SELECT current_setting('app.tenant', true) AS tenant, pg_backend_pid() AS pid;
CREATE FUNCTION run(query text) RETURNS int IMMUTABLE LANGUAGE plpgsql
  AS $$ DECLARE n int; BEGIN EXECUTE query INTO n; RETURN n; END $$;
CREATE FUNCTION runs(query text, n int) RETURNS bool STABLE RETURN run(query) = n;
CREATE OPERATOR === (LEFTARG = text, RIGHTARG = int, FUNCTION = runs);
CREATE FUNCTION choose(tenant text) RETURNS text STABLE RETURN set_config('app.tenant', tenant, true);
CREATE FUNCTION ids() RETURNS SETOF int STABLE BEGIN ATOMIC SELECT id FROM readings; END;
CREATE FUNCTION my_tenant() RETURNS text STABLE RETURN current_setting('app.tenant', true);
CREATE FUNCTION my_tenants() RETURNS SETOF text STABLE LANGUAGE sql AS 'SELECT tenant FROM tenants';

CREATE FUNCTION as_text(int) RETURNS text IMMUTABLE RETURN concat($1);
CREATE CAST (int AS text) WITH FUNCTION as_text(int) AS ASSIGNMENT;
CREATE FUNCTION as_text(uuid) RETURNS text IMMUTABLE RETURN concat('#', $1);
CREATE CAST (uuid AS text) WITH FUNCTION as_text(uuid) AS IMPLICIT;
CREATE FUNCTION pg_catalog.btrim(text, int) RETURNS text IMMUTABLE RETURN 'own';
CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION intarray; CREATE EXTENSION pg_trgm;
CREATE EXTENSION pgcrypto; CREATE EXTENSION btree_gist; CREATE EXTENSION ltree; CREATE EXTENSION tablefunc;
CREATE EXTENSION isn; CREATE EXTENSION cube; CREATE EXTENSION earthdistance;
CREATE EXTENSION pg_stat_statements"""


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {"north": create_plant(pg_bin=BY_AGE[0]), "south": create_plant(pg_bin=BY_AGE[-1])}
    for lab, factor, result in zip(labs.values(), (2, 3), ("int", "bigint")):
        lab.historian.primary.sql(_PLANT.format(factor=factor, result=result))
    labs["north"].historian.primary.sql("CREATE FUNCTION only_north(int) RETURNS int STABLE RETURN -$1")
    return labs


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=major_of)
def shared_hub(request, labs):
    with hub_over(labs, request.param, allow_stale=True) as hub:
        yield hub


@pytest.fixture
def alice(shared_hub):
    with shared_hub.session() as session:
        yield session


@pytest.mark.parametrize(
    "query",
    [
        "SELECT {h} to_kv(value), to_kv(to_kv(value)) + 1, initcap(label(tag, q)) FROM readings",
        "SELECT {h} id FROM readings WHERE to_kv(value) > 7 AND id > factor()",
        "SELECT {h} id FROM readings WHERE ln(to_kv(value)) > 2",
        "SELECT {h} id FROM readings WHERE value ~~~ 4",
        "SELECT {h} scaled(value), scaled(value, 7), scaled(value, base => 1), scaled(1) FROM readings",
        "SELECT {h} CASE WHEN id > 1 THEN to_kv(1 / (value - 1)) END, total(1, 2), factor() FROM readings",
        "SELECT {h} sum(to_kv(value)) FROM readings GROUP BY {h} tag",
        "SELECT {h} to_kv(value), count(*) FROM readings GROUP BY {h} to_kv(value)",
        "SELECT {h} id::text, btrim(tag, 1), similarity(tag, 'tag1'), digest(tag, 'sha1') FROM readings",
        "SELECT {h} rank() OVER (PARTITION BY {h} true ORDER BY kv), kv"
        " FROM (SELECT {h} to_kv(value) AS kv FROM readings OFFSET 0) r",
        """SELECT {h} id, kv FROM "Reports".trend('tag1')""",
        """SELECT {h} max(kv) FROM "Reports".trend(since => 1, name => 'tag' || '0') t
           WHERE id < 5 GROUP BY {h} id""",
        "SELECT {h} id, tag, value, concat(q) FROM newest()",
        "SELECT {h} low, high FROM extremes()",
        "SELECT {h} steps FROM steps(2)",
        "SELECT {h} tag FROM readings GROUP BY {h} tag HAVING max(to_kv(value)) > 11",
        "SELECT * FROM (SELECT {h} id FROM readings UNION ALL SELECT {h} id FROM readings) u"
        " WHERE to_kv(id) = 6",
        "SELECT {h} to_kv(max(value)) FROM readings GROUP BY {h} tag HAVING to_kv(min(value)) > 3",
        "SELECT {h} array_agg(to_kv(value) ORDER BY id) FROM readings GROUP BY {h} tag",
        "SELECT {h} to_kv(lag(value) OVER (PARTITION BY {h} tag ORDER BY id)) FROM readings",
        "SELECT {h} to_kv(a.value + b.value) FROM readings a JOIN readings b USING ({h} tag)",
        "SELECT {h} to_kv(top) FROM (SELECT {h} max(value) top FROM readings GROUP BY {h} tag) g"
        " WHERE to_kv(top) > 11",
        "SELECT {h} word FROM (TABLE words UNION ALL TABLE words) u WHERE shout(word) = 'É' LIMIT 9",
        "SELECT {h} i, steps FROM generate_series(1, 2) i, steps(i)",
    ],
)
def test_each_plant_gives_its_own_answer(labs, alice, query):
    on_plant = query.format(h="")
    wanted = [(name, *row) for name, lab in labs.items() for row in lab.historian.primary.sql(on_plant)]
    assert sorted(rows(alice, query.format(h="historian,")), key=str) == sorted(wanted, key=str)


def test_calls_go_with_the_rest_of_a_query(alice):
    for query, wanted, pulled in (
        ("SELECT to_kv(value) FROM readings ORDER BY id DESC, historian LIMIT 2", [(12,), (18,)], 2),
        ("SELECT to_kv(value) FROM readings ORDER BY 1 DESC LIMIT 1", [(18,)], 1),
        ("SELECT historian, factor() FROM pgdiode.plants ORDER BY 1", [("north", 2), ("south", 3)], 1),
        ("SELECT sum(steps) FROM steps(100)", [(65250,)], 1),
    ):
        assert rows(alice, query) == wanted
        assert set(last_query(alice, "rows").values()) == {pulled}
    join = "SELECT count(*) FROM readings a JOIN readings b USING (historian, id) WHERE a.id > factor()"
    assert rows(alice, join) == [(7,)]
    each = "SELECT count(*) FROM readings r, steps(r.id) s WHERE s.historian = r.historian"
    assert rows(alice, each) == [(105,)]
    assert rows(alice, "SELECT (SELECT count(*) FROM steps(i)) FROM generate_series(1, 2) i") == [(5,), (10,)]


def test_a_condition_chooses_whom_to_call(alice):
    for _ in range(8):  # By then it has a generic plan.
        assert rows(alice, "SELECT count(*) FROM steps(%s) WHERE historian = %s", 2, "south") == [(6,)]
        assert list(last_query(alice, "rows")) == ["south"]
    assert rows(alice, "SELECT min(only_north(id)) FROM readings WHERE historian = 'north'") == [(-6,)]
    with fails("42883", 'historian "south".*only_north'):
        alice.execute("SELECT only_north(id) FROM readings")


@pytest.mark.parametrize(
    "query, reason",
    [
        ("SELECT noisy(value) FROM readings", "public.noisy, since it is VOLATILE"),
        ("SELECT * FROM noises()", "public.noises, since it is VOLATILE"),
        ("SELECT unlike(id) FROM readings", "declare it in more than one way"),
        ("SELECT worst() FROM readings", "lacks the type of its result"),
        ("SELECT to_kv(max(value)) FROM readings", "public.to_kv runs only on a plant"),
        ("SELECT id FROM readings ORDER BY 1 LIMIT factor()", "runs only on a plant"),
        ("SELECT factor(), count(*) FROM readings WHERE id < 0", "runs only on a plant"),
        ("SELECT factor()", "FROM pgdiode.plants"),
        ("""SELECT label(tag COLLATE "POSIX", q) FROM readings""", "runs only on a plant"),
        ("SELECT * FROM generate_series(1, 99999) i, steps(i)", "cannot send these arguments"),
        ("""SELECT * FROM "Reports".trend((SELECT 'tag1'))""", "Call it in FROM"),
        ("SELECT steps(1)", "plain item of FROM"),
        ("SELECT steps(1) FROM readings WHERE id = 1", "plain item of FROM"),
        ("SELECT id, (extremes()).high FROM readings", "plain item of FROM"),
        ("SELECT * FROM readings, steps(1) WITH ORDINALITY", "plain item of FROM"),
        ("SELECT * FROM ROWS FROM (steps(1), steps(2))", "plain item of FROM"),
        ("SELECT count(*) FROM readings GROUP BY id HAVING to_kv(id) = 6", "group of rows"),
        ("SELECT count(*) FROM readings GROUP BY value HAVING value ~~~ 4", "group of rows"),
        (
            "SELECT n FROM (SELECT to_kv(id), count(*) FROM readings GROUP BY id) g (k, n) WHERE k = 6",
            "group of",
        ),
        *(
            (f"WITH g AS ({groups}) SELECT * FROM (TABLE g) s WHERE to_kv(id) = 6", "group of rows")
            for groups in (
                "SELECT id, count(*) FROM readings GROUP BY id",
                "SELECT id, count(*) OVER (PARTITION BY id) FROM readings",
                "SELECT DISTINCT ON (id) id, historian FROM readings",
                "SELECT id FROM readings EXCEPT SELECT id FROM readings WHERE historian = 'north'",
            )
        ),
    ],
)
def test_what_cannot_run_on_a_plant_fails(alice, query, reason):
    with fails("0A000", reason):
        alice.execute(query)


def test_the_quoting_of_names_changes_no_definition(alice):
    alice.execute("SET quote_all_identifiers = on")
    query = "SELECT (SELECT max(id) FROM readings), (SELECT count(label(tag, q)) FROM readings)"
    assert rows(alice, query) == [(6, 12)]


def test_no_setting_outlasts_its_statement(alice):
    before = rows(alice, "SELECT pid FROM tenants ORDER BY historian")
    for query in "SELECT become('theirs') FROM pgdiode.plants", "SELECT FROM readings WHERE become(tag) > ''":
        alice.execute(query)
        after = rows(alice, "SELECT pid FROM tenants WHERE coalesce(tenant, '') = '' ORDER BY historian")
        assert after == before


def test_code_that_cannot_be_seen_through_needs_direct(hub):
    queries = {
        "SELECT count(*) FROM crosstab2('SELECT user::text, 1::text, 2::text')": "crosstab2 is neither",
        "SELECT count(*) FROM readings WHERE become('b') = 'b'": "become is neither",
        "SELECT max(run('SELECT 1')) FROM readings": "run is neither",
        "SELECT count(*) FROM readings WHERE 'SELECT 1' === id": "since run is neither",
        "SELECT choose('b') FROM pgdiode.plants": "since set_config is VOLATILE",
    }
    with hub.session() as session:
        for query in queries:
            assert rows(session, query)
        hub.reload({"mapping": [{"role": READER}]})
        for query, reason in queries.items():
            with fails("HV000", f"direct = true.*{reason}"):
                session.execute(query)
        plain = "SELECT scaled(to_kv(value)), total(1), id::text FROM readings WHERE id = 6 AND value ~~~ 6"
        assert sorted(rows(session, plain)) == [(24, 3, "6"), (54, 4, "6")]
        assert rows(session, "SELECT count(*) FROM ids()") == [(12,)]
        assert rows(session, "SELECT max(similarity(tag, 'tag1')) FROM readings") == [(1,)]


@pytest.mark.parametrize("query", ["SELECT my_tenant() FROM pgdiode.plants", "SELECT * FROM my_tenants()"])
def test_a_function_that_may_read_a_custom_setting_fails(alice, query):
    alice.execute(f"PREPARE early AS {query}")
    assert len(rows(alice, "EXECUTE early")) == 2
    alice.execute("SET app.tenant = 'b'")
    with fails("HV000", "may read app.tenant"):
        alice.execute("EXECUTE early")
    assert rows(alice, "SELECT max(scaled(value)) FROM readings") == [(18,)]


def _each(query, columns="n int"):
    return f"SELECT * FROM pgdiode.each($q${query}$q$) AS t (historian text, {columns})"


def test_each_runs_any_query_on_the_chosen_plants(alice):
    worst = _each(
        "SELECT worst(), '{0} \" ' || $1, noisy(1) * 0 + factor() / 4.0;", "q text, s text, n numeric(2, 1)"
    )
    assert rows(alice, f"SELECT historian, q, s, n::text FROM ({worst}) w ORDER BY 1") == [
        ("north", "bad", '{0} " north', "0.5"),
        ("south", "bad", '{0} " south', "0.8"),
    ]
    north = f"{_each('SELECT only_north(id) FROM readings -- all')} WHERE historian = 'north' AND n < -5"
    assert rows(alice, north) == [("north", -6)]
    assert last_query(alice, "rows") == {"north": 1}
    made = """SELECT sum(n) FROM generate_series(1, %s) i, pgdiode.each(format('SELECT %%s * factor()', i))
              AS t (historian text, n int) JOIN readings r USING (historian) WHERE r.id = 1"""
    assert rows(alice, made, 3) == [(30,)]


def test_each_gives_whole_rows(alice):
    source = "pgdiode.each('SELECT factor(), NULL') t (historian text, n int, s text)"
    assert rows(alice, f"SELECT to_jsonb(t) FROM {source} WHERE historian = 'north'") == [
        ({"historian": "north", "n": 2, "s": None},)
    ]
    alice.execute("CREATE TEMP TABLE noted AS SELECT 'south' AS site, 0 AS n")
    update = f"UPDATE noted SET n = t.n FROM {source} WHERE historian = site RETURNING noted.n"
    assert rows(alice, update) == [(3,)]


@pytest.mark.parametrize(
    "query, sqlstate, reason",
    [
        (f"{_each('SELECT 1')} WHERE historian = 'nort'", "42704", "no historian"),
        (f"{_each('SELECT 1')} JOIN readings ON id = n", "0A000", "historian"),
        (_each("SELECT 1").replace("historian text", "site text"), "42804", "must be historian"),
        (_each("SELECT 1", "n money"), "0A000", "cannot give a column of type money"),
        (_each("SELECT 1", "n int, m int"), "42P10", "has 1 columns available"),
        (_each("SELECT 1; SELECT 2"), "42601", 'historian "(north|south)": syntax error'),
        (_each("").replace("$q$$q$", "NULL"), "22004", "is null"),
        ("SELECT pgdiode.each('SELECT 1')", "0A000", "plain item of FROM"),
        (f"SET app.tenant = 'b'; {_each('SELECT 1')}", "HV000", "may read app.tenant"),
    ],
)
def test_each_says_what_is_wrong(alice, query, sqlstate, reason):
    with fails(sqlstate, reason):
        alice.execute(query)


def test_each_leaves_nothing_behind(labs, alice):
    litter = _each("SELECT length(set_config('app.tenant', 'theirs', false)) FROM pg_advisory_lock(7)")
    for query in litter, f"SELECT * FROM ({litter}) l, (SELECT count(*) FROM readings) r":
        assert len(rows(alice, query)) == 2
        assert rows(alice, "SELECT DISTINCT tenant FROM tenants") == [(None,)]
    locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
    wait_for(
        lambda: not any(lab.historian.mirrors[0].value(locks) for lab in labs.values()), "the locks to go"
    )


def test_each_needs_direct(hub):
    with hub.session() as session:
        session.execute(f"PREPARE early AS {_each('SELECT 1')}; EXECUTE early")
        hub.reload({"mapping": [{"role": READER, "historians": ["north"], "direct": True}, {"role": READER}]})
        with fails("42501", 'historian "south" refuses.*direct = true'):
            session.execute("EXECUTE early")
        assert rows(session, f"{_each('SELECT 1')} WHERE historian = 'north'") == [("north", 1)]


def test_extensions_leave_the_hub_sound(shared_hub, alice):
    faults = rows(alice, "SELECT DISTINCT on_hub FROM pgdiode.drift WHERE on_hub ~ '^calls fail'")
    assert faults == [("calls fail, since the plants declare it in more than one way",)]
    assert rows(alice, "SELECT 1 || 'a', n::text, ARRAY[n] @> '{1}' FROM generate_series(1, 1) n") == [
        ("1a", "1", True)
    ]
    assert shared_hub.admin.value("SELECT count(*) FROM pg_proc WHERE prosrc ~ 'generate_series.1, n'") == 0


def test_an_sql_file_wins_and_may_use_the_others(hub):
    file = hub.sql_dir / "a.sql"
    file.write_text(
        """CREATE EXTENSION pg_trgm; CREATE SCHEMA "Reports";
        CREATE FUNCTION to_kv(v numeric) RETURNS numeric RETURN 7;
        CREATE VIEW "Reports".odd AS SELECT * FROM "Reports".trend('tag1')"""
    )
    hub.reload()
    assert hub.sql("SELECT to_kv(2), similarity('a', 'a'), count(*) FROM \"Reports\".odd") == [(7, 1, 4)]
    file.unlink()
    hub.reload()
    assert hub.value("SELECT max(to_kv(value)) FROM readings") == 18


def test_the_hub_follows_a_function(labs, hub):
    (hub.sql_dir / "a.sql").write_text("CREATE VIEW shared AS SELECT scaled(value) FROM readings")
    hub.reload()
    try:
        for lab in labs.values():
            change(lab, "ALTER FUNCTION scaled VOLATILE")
        hub.reload()
        with fails("0A000", "VOLATILE"):
            hub.sql("TABLE shared")
    finally:
        for lab in labs.values():
            change(lab, "ALTER FUNCTION scaled STABLE")
    hub.reload()
    assert hub.value("SELECT max(scaled) FROM shared") == 18


def test_a_file_that_uses_them_passes_its_trial_beside_a_reader(hub):
    file = hub.sql_dir / "a.sql"
    file.write_text("CREATE TABLE pay AS SELECT 9 AS n;")
    hub.reload()
    with waiting_query(hub, "SELECT pg_sleep(600) FROM pay"):
        file.write_text(
            """CREATE TABLE pay AS SELECT 9 AS n; REVOKE ALL ON pay FROM PUBLIC;
            CREATE VIEW odd AS SELECT to_kv(kv) FROM "Reports".trend('tag1')"""
        )
        hub.reload()
    assert hub.value("SELECT max(to_kv) FROM odd") == 45
