"""A hub orders, matches and measures text as its plants do, or fails and says why."""

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows
from same_answers import compare, union_of
from steps import ask
from verdict import promise

from lab.hub import major_of

pytestmark = needs_hub

_PLANT = """
CREATE COLLATION by_number (provider = icu, locale = 'en-u-kn');
CREATE TYPE sign AS (words text, size int);
CREATE TABLE places AS
  SELECT id::int, name, jsonb_build_object('name', name) AS extra, (name, 1)::sign AS sign,
    ARRAY[name] AS names
  FROM unnest('{Zone,Šibenik,évry,Évry,Œuilly,alpha,Bravo,µS}'::text[]) WITH ORDINALITY u (name, id);
CREATE TABLE bays (id int, code text COLLATE "C", label text COLLATE by_number);
INSERT INTO bays VALUES (1, 'bay 9', 'bay 9'), (2, 'Bay 10', 'bay 10');
CREATE FUNCTION all_bays() RETURNS SETOF bays STABLE BEGIN ATOMIC TABLE bays; END;
CREATE FUNCTION place_names() RETURNS TABLE (name text) STABLE BEGIN ATOMIC SELECT name FROM places; END;
CREATE FUNCTION name_of(n int) RETURNS text STABLE RETURN (SELECT name FROM places WHERE id = n)"""
_WITHOUT_ICU = _PLANT.replace("provider = icu, locale = 'en-u-kn'", "locale = 'C'")

_ORDER = [
    "SELECT id FROM places ORDER BY name",
    "SELECT id FROM ONLY places ORDER BY name",
    "SELECT id FROM places ORDER BY extra",
    "SELECT id FROM places ORDER BY extra ->> 'name' LIMIT 3",
    "SELECT id FROM places ORDER BY sign",
    "SELECT id FROM places ORDER BY (sign).words",
    "SELECT id FROM places ORDER BY names",
    "SELECT id FROM places ORDER BY (name, id)",
    'SELECT id FROM places ORDER BY name COLLATE "default"',
    "SELECT id FROM (SELECT name, id FROM places) p ORDER BY p",
    "SELECT min(name), max(name) FROM places",
    "SELECT count(*) FROM places WHERE extra ->> 'name' BETWEEN 'a' AND 'f'",
    """SELECT count(*) FROM places WHERE extra -> 'name' < '"f"'""",
    "SELECT count(*) FROM places WHERE (name, id) < ('f', 0)",
    "SELECT count(*) FROM places WHERE name < ANY ('{c,f}')",
    "SELECT greatest(name, 'f') FROM places ORDER BY id",
    "SELECT array_agg(id ORDER BY name) FROM places",
    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY name) FROM places",
    "SELECT rank() OVER (ORDER BY name) FROM places ORDER BY id",
    "SELECT 'a' < ALL (SELECT name FROM places)",
    "SELECT name FROM places GROUP BY 1 ORDER BY 1",
    "SELECT 'f' UNION SELECT name FROM places ORDER BY 1",
    "SELECT name FROM places a FULL JOIN places b USING (name) ORDER BY 1",
    "SELECT max(n) FROM places, unnest(names) n",
    "SELECT min(name), max(name) FROM place_names()",
    "SELECT min(name) FROM (SELECT name_of(id) AS name FROM places OFFSET 0) p",
    "SELECT max(value) FROM places, jsonb_each_text(extra)",
    "WITH RECURSIVE r (n) AS (SELECT name FROM places UNION SELECT n FROM r) SELECT (SELECT max(n) FROM r)",
]
_LETTERS = [
    "SELECT count(*) FROM places WHERE name ILIKE 'évry'",
    "SELECT count(*) FROM places WHERE name ~ '^[[:alpha:]]+$'",
    "SELECT upper(name), lower(extra ->> 'name') FROM places ORDER BY id",
    "SELECT regexp_replace(name, 'é', '', 'i') FROM places ORDER BY id",
    """SELECT count(*) FROM places WHERE extra @? '$.name ? (@ like_regex "é" flag "i")'""",
]
_BYTES = ["SELECT sum(octet_length(name)) FROM places", "SELECT md5(name) FROM places ORDER BY id"]
_CHARACTERS = ["SELECT sum(length(name)) FROM places", "SELECT count(*) FROM places WHERE name LIKE '_vry'"]
_NO_RULES = [
    "SELECT DISTINCT id FROM places WHERE name = 'Évry' OR extra ->> 'name' IN ('alpha', 'x') ORDER BY 1",
    "SELECT DISTINCT id FROM places WHERE name LIKE '%vry' OR name ~ '^(Z|B)' ORDER BY 1",
    "SELECT min(id), name || '!' FROM places GROUP BY name ORDER BY 1",
    "SELECT count(DISTINCT name), count(DISTINCT extra), count(DISTINCT sign) FROM places",
    "SELECT DISTINCT a.id FROM places a JOIN places b USING (name) WHERE (a.id, b.id) < (3, 3) ORDER BY 1",
    "SELECT DISTINCT split_part(name, 'r', 1), to_json(name)::text FROM places WHERE id = 3",
]
_MIXING = "-c pgdiode.allow_stale=on -c pgdiode.allow_mixed_joins=on"
_ICU = ["--locale-provider=icu", "--icu-locale=en-US", "--locale=C.UTF-8"]


@pytest.fixture(scope="module")
def plant_with(create_plant):
    def create(initdb_args):
        lab = create_plant(pg_bin=HUB_SERVERS[0], initdb_args=initdb_args)
        lab.historian.primary.sql(_WITHOUT_ICU if "--encoding=SQL_ASCII" in initdb_args else _PLANT)
        return lab

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PGCLIENTENCODING", "UTF8")  # Or psycopg would give the lab bytes for SQL_ASCII.
        yield create


@pytest.fixture(scope="module")
def plain(plant_with):
    return plant_with([])


@pytest.fixture(scope="module")
def english(plant_with):
    return plant_with(_ICU)


def require_same(hub, lab, queries):
    with hub.session(options=_MIXING) as alice, lab.historian.primary.connect() as plant:
        for query in queries:
            assert rows(alice, query) == rows(plant, query), query


def start_before_the_mirror(hub, lab):
    hub.stop()
    hub.wipe()
    lab.historian.mirrors[0].stop()
    hub.start()
    hub.wait_until(lambda status: status["cause"] == "no_historian", "run without a historian", 120)


def require_refused(hub, queries, words):
    with hub.session(options=_MIXING) as alice:
        for query in queries:
            with fails("42P22", words):
                pytest.fail(f"{query} gives {rows(alice, query)}")


@pytest.mark.parametrize(
    "initdb_args",
    [_ICU, ["--lc-ctype=C.UTF-8"], ["--encoding=WIN1252"], ["--encoding=SQL_ASCII"]],
    ids=["icu", "ctype", "win1252", "sql_ascii"],
)
def test_a_hub_with_no_settings_treats_text_as_its_plant_does(plant_with, initdb_args):
    lab = plant_with(initdb_args)
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        queries = _ORDER + _LETTERS + _BYTES + _CHARACTERS + _NO_RULES
        own = [f"SELECT max(label), max(code) FROM {source}" for source in ("bays", "all_bays()")]
        require_same(hub, lab, [*queries, *own, "SELECT id FROM all_bays() WHERE label > 'bay 9'"])
        assert hub.sql("TABLE pgdiode.drift") == []
    lab.stop()


def test_a_hub_that_starts_before_its_plant_answers_takes_the_locale_later(english):
    with hub_over({"north": english}, HUB_SERVERS[0], allow_stale=True) as hub:
        start_before_the_mirror(hub, english)
        english.start()
        hub.wait_for_historians()
        require_same(hub, english, _ORDER + _LETTERS)


def test_two_columns_of_different_collations_are_compared_on_the_mirror(plain):
    with hub_over({"north": plain}, HUB_SERVERS[0], allow_stale=True) as hub, hub.session() as alice:
        change(plain, 'CREATE TABLE tags AS SELECT id, code, label COLLATE "en-x-icu" FROM bays')
        hub.reload()
        for condition in (
            'code = label COLLATE "C"',
            'code COLLATE "C" IS NOT DISTINCT FROM label',
            'starts_with(label COLLATE "C", code)',
            """code || label = 'bay 9bay 9' COLLATE "POSIX" """,
            """CASE WHEN id = 1 THEN code ELSE label END = 'bay 9' COLLATE "C" """,
        ):
            assert rows(alice, f"SELECT id FROM tags WHERE {condition}") == [(1,)]
            assert last_query(alice, "rows") == {"north": 1}
        require_same(hub, plain, ['SELECT coalesce(label, code) COLLATE "C" FROM tags GROUP BY 1 ORDER BY 1'])


@pytest.mark.parametrize("server", HUB_SERVERS, ids=lambda server: f"hub{major_of(server)}")
def test_where_plants_differ_only_what_depends_on_the_difference_fails(plain, english, server):
    with hub_over({"north": plain, "south": english}, server, allow_stale=True) as hub:
        (hub.sql_dir / "last.sql").write_text(
            "CREATE FUNCTION last_name() RETURNS SETOF text STABLE LANGUAGE sql"
            " AS 'SELECT max(name) FROM places'"
        )
        hub.reload()
        require_refused(
            hub, [*_ORDER, "SELECT * FROM last_name()"], "cannot order.*plants have C or icu en-us"
        )
        require_refused(hub, _LETTERS, "cannot tell letters.*plants have C or icu en-us")
        require_refused(hub, ["SELECT min(name_of(1)) FROM pgdiode.plants"], "order text from public.name_of")
        named = [
            'SELECT max(name COLLATE "C") FROM places',
            """SELECT max(id) FROM places WHERE name < 'a' COLLATE "C" """,
        ]
        require_same(hub, plain, [*_NO_RULES, *named, "SELECT max(code) FROM bays"])
        assert hub.sql("SELECT DISTINCT historian FROM places ORDER BY 1") == [("north",), ("south",)]
        assert hub.sql("SELECT 1 FROM pgdiode.drift WHERE column_name = 'name' AND on_hub ~ '^not ordered'")


_FUNCTIONS = """
CREATE FUNCTION early(before text DEFAULT 'c', plant text DEFAULT 'south') RETURNS SETOF text
  STABLE LANGUAGE sql AS 'SELECT name FROM places WHERE historian = plant AND name < before';
CREATE FUNCTION product(n int) RETURNS SETOF int STABLE LANGUAGE sql
  AS 'SELECT CASE WHEN n = 0 THEN 1 ELSE n * (SELECT * FROM product(n - 1)) END';
CREATE FUNCTION top(n int) RETURNS SETOF text STABLE LANGUAGE sql
  AS 'SELECT CASE WHEN n = 0 THEN name ELSE (SELECT max(t) FROM top(n - 1) t) END FROM places'"""


@pytest.mark.parametrize("server", sorted({*HUB_SERVERS[:1], *HUB_SERVERS[-1:]}), ids=major_of)
def test_an_sql_function_is_checked_however_it_is_called(plain, english, server):
    with hub_over({"north": plain, "south": english}, server, allow_stale=True) as hub:
        (hub.sql_dir / "functions.sql").write_text(_FUNCTIONS)
        hub.reload()
        calls = ["early()", "early(plant => 'south', before => 'c')", "early(coalesce('c', (SELECT 'd')))"]
        require_refused(hub, [f"SELECT count(*) FROM {call}" for call in (*calls, "top(1)")], "cannot order")
        assert hub.value("SELECT * FROM product(3)") == 6
        assert hub.value("SELECT max(p::text) FROM places, product(3) p") == "6"


def test_the_operators_locale_does_not_pass_for_the_one_that_all_plants_have(english):
    with hub_over({"north": english}, HUB_SERVERS[0], allow_stale=True, **{"postgres.locale": "C"}) as hub:
        assert hub.value("SELECT 'B' < 'a'")
        require_same(hub, english, ["SELECT id FROM places ORDER BY name", *_NO_RULES])
        require_refused(hub, [query for query in _ORDER if "extra" in query], "and the hub has C")


@pytest.mark.parametrize(
    "encoding, refused", [("WIN1252", _ORDER), ("SQL_ASCII", [])], ids=["win1252", "sql_ascii"]
)
def test_where_encodings_differ_bytes_are_the_hubs_and_another_order_fails(
    plain, plant_with, encoding, refused
):
    old = plant_with([f"--encoding={encoding}"])
    labs = {"north": old, "south": plain}
    with hub_over(labs, HUB_SERVERS[0], allow_stale=True) as hub:
        require_refused(hub, refused, "as the plants do")
        require_same(hub, old, _NO_RULES)
        with hub.session() as alice, union_of(
            hub,
            labs,
            ["places"],
            "CREATE TABLE places (historian text, id int, name text, extra jsonb, sign text, names text[])",
        ) as union:
            for query in _BYTES + _CHARACTERS:
                compare((alice, union), query)
    old.stop()


def test_a_person_whose_name_the_plants_encoding_lacks_can_log_in(plant_with):
    old = plant_with(["--encoding=LATIN9"])
    with hub_over({"north": old}, HUB_SERVERS[0], allow_stale=True) as hub:
        assert hub.value("SHOW server_encoding") == "LATIN9"
        for name in ("Jürgen", "Łukasz"):
            with hub.also(person=[hub.person(name)]), hub.session(name) as session:
                assert rows(session, "SELECT current_user, name FROM places WHERE id = 2") == [
                    (name, "Šibenik")
                ]
        (hub.sql_dir / "units.sql").write_text("CREATE TABLE units AS SELECT 'Ω' AS unit")
        hub.reload()
        assert hub.value("TABLE units") == "Ω"
    old.stop()


def test_another_version_of_icu_does_not_pass_for_the_plants(english):
    version = """SELECT pg_collation_actual_version(to_regcollation('"en-x-icu"'))"""
    with hub_over({"north": english}, HUB_SERVERS[-1], allow_stale=True) as hub:
        require_same(hub, english, _NO_RULES)
        queries = [*_ORDER, "SELECT max(label) FROM bays"]
        if hub.value(version) == english.historian.primary.value(version):
            require_same(hub, english, queries)
        else:
            require_refused(hub, queries, "cannot order.*plants have icu en-u")


def test_a_named_collation_has_the_hubs_version_of_icu(english):
    # Unicode 16 gave this letter a capital.
    query = """SELECT upper(name || 'ɤ' COLLATE "en-x-icu") FROM {} WHERE name = 'Zone'"""
    with hub_over({"north": english}, HUB_SERVERS[-1], allow_stale=True) as hub:
        assert hub.sql(query.format("places")) == hub.sql(query.format("(VALUES ('Zone')) v (name)"))


def test_a_named_collation_of_the_plants_version_may_be_used(english):
    with hub_over({"north": english}, HUB_SERVERS[0], allow_stale=True) as hub:
        query = 'SELECT upper(name COLLATE "tr-x-icu") FROM places ORDER BY name COLLATE "sv-x-icu"'
        require_same(hub, english, [query])


def test_a_hub_that_has_the_plants_locale_already_is_not_made_again(plant_with):
    lab = plant_with(["--locale=C.utf8"])
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        start_before_the_mirror(hub, lab)
        with hub.session() as alice:
            lab.start()
            hub.wait_for_historians()
            assert rows(alice, "SELECT upper(name) FROM places WHERE id = 3") == [("ÉVRY",)]
    lab.stop()


def test_a_named_collation_orders_as_on_the_plant_or_fails(plant_with):
    old = plant_with(["--encoding=WIN1252"])
    query = 'SELECT array_agg(id ORDER BY name COLLATE "C") FROM places'
    with hub_over({"north": old}, HUB_SERVERS[0], allow_stale=True, **{"postgres.locale": "C"}) as hub:
        got, error = ask(hub, query, connect_timeout=120)
        assert hub.value(query.replace('"C"', "ucs_basic"))
    right = old.historian.primary.value(query)
    old.stop()
    promise(error or got == right, f"{got} for the plant's {right}: {error}")


def test_a_condition_on_the_rows_of_each_counts_characters_as_the_hub_does(plant_with, plain):
    in_bytes = plant_with(["--encoding=SQL_ASCII"])
    with hub_over({"north": in_bytes, "south": plain}, HUB_SERVERS[0], allow_stale=True) as hub:
        query = """SELECT count(*)
                   FROM pgdiode.each('SELECT name FROM places') AS t (historian text, name text)
                   WHERE length(name) = 2"""
        assert hub.value(query) == 2
    in_bytes.stop()
