"""A hub refuses a join that would pair one historian's rows with another's, unless the query says so."""

import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, last_query, needs_hub, rows
from same_answers import compare, compare_unordered, union_of

from lab.hub import major_of

pytestmark = needs_hub

# Each site numbers its tags in its own way.
_PLANT = """
CREATE TABLE tags (id int, name text);
INSERT INTO tags VALUES ({site}, 'MW'), (3 - {site}, 'KV');
CREATE TABLE readings AS
  SELECT id AS tag_id, date '2026-01-05' AS day, CASE name WHEN 'MW' THEN 100 ELSE 400 END + {site} AS value
  FROM tags;
CREATE FUNCTION all_tags() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM tags'"""
_SHARED = """
CREATE TABLE assets AS SELECT 'north' AS historian, 1 AS id;
CREATE TABLE sites AS SELECT unnest('{north, south}'::text[]) AS historian;
CREATE VIEW named AS
  SELECT r.historian, t.historian AS tagged_at, name, value FROM readings r JOIN tags t ON id = tag_id;
CREATE FUNCTION ids(wanted text) RETURNS TABLE (historian text, id int) STABLE LANGUAGE sql
  AS 'SELECT historian, id FROM tags WHERE name = wanted'"""
_TIE = "t.historian = r.historian"
_BOTH = "(r.historian = 'north' AND t.historian = 'north')"
_NO_SITE = "current_setting('dashboard.site', 'on')"

# Each is refused as it is, and answered with the tie in place of `true`.
_MIXING = [
    "readings r JOIN tags t ON t.id = r.tag_id AND true",
    "readings r, tags t WHERE true",
    "readings r LEFT JOIN tags t ON t.id = r.tag_id AND true",
    "readings r JOIN tags t ON t.id = r.tag_id AND true WHERE r.historian = 'north'",
    "readings r, tags t WHERE true AND r.historian IN ('north', 'south') AND t.historian <> 'south'",
    "readings r, tags t, tags u WHERE u.historian = t.historian AND true",
    "readings r JOIN assets a USING (historian) JOIN tags t ON t.id = a.id AND true",
    "readings r WHERE tag_id IN (SELECT id FROM tags t WHERE name = 'MW' AND true)",
    "readings r WHERE tag_id = (SELECT id FROM tags t WHERE name = 'MW' AND true)",
    "readings r WHERE tag_id = ANY (ARRAY(SELECT id FROM tags t WHERE name = 'MW' AND true))",
    "readings r WHERE NOT EXISTS (SELECT FROM tags t WHERE id = tag_id AND name = 'MW' AND true)",
    "(SELECT (SELECT max(value) FROM readings r WHERE tag_id = id AND true) FROM tags t OFFSET 0) s",
    "tags t, LATERAL (SELECT value FROM readings r WHERE tag_id = id AND true ORDER BY day LIMIT 1) s",
    "(SELECT historian, tag_id FROM readings GROUP BY 1, 2) r JOIN tags t ON id = tag_id AND true",
    "(WITH w AS (TABLE readings) SELECT FROM w r JOIN w t ON r.tag_id = t.tag_id AND true) s",
    "(TABLE readings UNION ALL TABLE readings) r JOIN tags t ON id = tag_id AND true",
    "readings r JOIN ids('MW') t ON id = tag_id AND true",
    "readings r JOIN tags t ON id = tag_id AND t.historian = t.historian AND true"
    " WHERE r.historian = 'north'",
    "readings r JOIN tags t ON id = tag_id AND true WHERE r.historian = 'north' OR t.historian = 'north'",
    "readings r JOIN tags t ON id = tag_id AND true OR id = value AND t.historian = r.historian",
    "(WITH w AS (TABLE tags) SELECT FROM (SELECT * FROM w WHERE historian = 'north') r"
    " JOIN w t ON r.id = t.id AND true) s",
    "readings r JOIN sites a USING (historian), tags t JOIN sites b USING (historian)"
    " WHERE id = tag_id AND true",
    "readings r JOIN tags t ON id = tag_id AND true"
    " WHERE r.historian IN (TABLE sites) AND t.historian IN (TABLE sites)",
    *(
        f"readings r JOIN tags t ON id = tag_id AND true WHERE {condition}"
        for condition in (
            f"{_NO_SITE} IS NULL OR {_BOTH}",
            f"NULL::text IS NULL OR {_BOTH}",
            f"CASE WHEN {_NO_SITE} IS NULL THEN 1 = 1 ELSE {_BOTH} END",
            f"coalesce(r.historian = {_NO_SITE} AND t.historian = {_NO_SITE}, 1 = 1)",
            f"(r.historian = {_NO_SITE} AND t.historian = {_NO_SITE}) IS NOT FALSE",
            f"NOT ({_NO_SITE} IS NOT NULL AND NOT {_BOTH})",
            f"CASE WHEN {_NO_SITE} IS NULL THEN 1 WHEN {_BOTH} THEN 1 END = 1",
            "r.historian = coalesce('north', t.historian)",
            "t.historian = r.historian OR t.historian = 'north'",
            "value > 0 OR (r.historian, t.historian) IN (SELECT historian, historian FROM sites)",
            "NOT EXISTS (SELECT FROM assets a WHERE a.historian = r.historian AND a.historian = t.historian)",
        )
    ),
    "readings r JOIN tags t ON id = tag_id AND true"
    " LEFT JOIN sites s ON s.historian = r.historian AND s.historian = t.historian",
    "readings r WHERE tag_id IN (SELECT unnest(array_agg(id)) FROM tags t WHERE name = 'MW' AND true)",
    "(WITH RECURSIVE r AS (SELECT historian, id FROM tags WHERE historian = 'north' UNION"
    " SELECT t.historian, t.id FROM r JOIN tags t ON t.id = 3 - r.id AND true) TABLE r) s",
    "(WITH RECURSIVE r (historian, id) AS (SELECT 'north', 1 UNION"
    " SELECT t.historian, t.id FROM r JOIN tags t ON t.id = 3 - r.id AND true) TABLE r) s",
]
_HARMLESS = [
    "readings JOIN tags USING (historian)",
    "readings FULL JOIN tags USING (historian) JOIN tags u USING (historian)",
    "readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)",
    "readings r JOIN tags t ON t.historian IS NOT DISTINCT FROM r.historian",
    "readings r JOIN tags t ON t.historian <> r.historian",
    "readings r, tags t WHERE r.historian = 'north' AND t.historian IN ('south')",
    "readings r, tags t, assets a WHERE a.historian = r.historian AND a.historian = t.historian",
    "readings r JOIN assets a ON a.id = r.tag_id",
    "readings r JOIN sites a USING (historian), readings t JOIN sites b USING (historian)"
    " WHERE r.day = t.day",
    "readings JOIN sites a USING (historian) JOIN (tags JOIN sites b USING (historian)) t USING (historian)"
    " WHERE id = tag_id",
    "sites a JOIN sites b USING (historian), readings r, tags t"
    " WHERE (r.historian, t.historian, id) = (a.historian, b.historian, tag_id)",
    "(WITH w AS (SELECT a.historian, id FROM sites a JOIN tags t ON t.historian = a.historian)"
    " SELECT FROM w JOIN w v USING (historian, id)) s",
    *(
        f"readings r JOIN tags t ON id = tag_id WHERE {condition}"
        for condition in (
            f"'north' IS NULL OR {_BOTH}",
            f"(value > 200 AND {_TIE}) OR (name = 'MW' AND {_BOTH}) OR false",
            f"CASE WHEN value > 200 THEN {_TIE} WHEN name = 'MW' THEN {_BOTH} END",
            f"CASE WHEN {_TIE} THEN value > 0 ELSE false END",
            f"({_TIE}) IS TRUE",
            "NOT (t.historian <> r.historian OR value < 0)",
            "EXISTS (SELECT FROM sites s WHERE s.historian = r.historian AND s.historian = t.historian)",
        )
    ),
    "readings r LEFT JOIN tags t ON id = tag_id AND r.historian = 'north' AND t.historian = 'north'",
    "tags t RIGHT JOIN readings r USING (historian) JOIN tags u ON u.historian = t.historian",
    "readings r WHERE value < 0 OR EXISTS (SELECT FROM tags t WHERE id = tag_id AND " + _TIE + ")",
    "readings r LEFT JOIN tags t USING (historian) JOIN tags u ON u.historian = coalesce(t.historian, '')",
    "readings r JOIN (SELECT historian, id FROM tags UNION ALL SELECT 'north', id FROM tags"
    " WHERE historian = 'north') t ON id = tag_id AND " + _TIE,
    "readings WHERE tag_id = (SELECT max(id) FROM tags) OR historian = (SELECT min(name) FROM tags)",
    "readings, (SELECT string_agg(name, '') FROM tags) names",
    "(WITH RECURSIVE w (historian, id) AS (VALUES ('north', 1) UNION"
    " SELECT w.historian, 3 - tag_id FROM w JOIN readings r ON (r.historian, tag_id) = (w.historian, id))"
    " SELECT FROM w JOIN tags USING (historian, id)) s",
    "readings r JOIN tags t ON id = tag_id"
    " WHERE (r.historian, t.historian) IN (('north', 'north'), ('south', 'south'))",
    "readings WHERE (historian, tag_id) IN (SELECT historian, id FROM tags)",
    "readings WHERE historian IN (SELECT historian FROM tags WHERE id = 1 AND name = 'MW')",
    "readings WHERE value > (SELECT avg(value) FROM readings)",
    "readings WHERE day = (SELECT day FROM readings ORDER BY 1 DESC LIMIT 1)",
    "readings WHERE EXISTS (SELECT FROM tags)",
    "readings, (SELECT max(value) FROM readings) m",
    "readings, (SELECT percentile_cont('{.25, .75}'::float8[]) WITHIN GROUP (ORDER BY value) FROM readings)"
    " s (quartiles) WHERE value > quartiles[1]",
    "readings r JOIN tags t ON id = tag_id"
    " AND CASE r.historian WHEN 'north' THEN 'Nord' ELSE r.historian END"
    " = CASE t.historian WHEN 'north' THEN 'Nord' ELSE t.historian END",
    "readings JOIN (SELECT day, avg(value) FROM readings GROUP BY 1) a USING (day)",
    "(SELECT name FROM tags GROUP BY 1) a JOIN (SELECT name, count(*) FROM tags GROUP BY 1) b USING (name)",
    "(SELECT (SELECT min(id) FROM tags) + (SELECT value FROM readings ORDER BY 1 LIMIT 1)) s",
    "(SELECT id FROM tags UNION SELECT tag_id FROM readings) u",
    "(SELECT historian || id FROM tags) t (k) JOIN (SELECT historian || 1 FROM readings) r (k) USING (k)",
    "named WHERE tagged_at = historian",
    "readings r, generate_series(1, r.tag_id)",
    "(WITH RECURSIVE w AS (SELECT historian, id FROM tags UNION"
    " SELECT historian, tag_id FROM w JOIN readings USING (historian)) TABLE w) s",
]


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {"north": create_plant(), "south": create_plant()}
    for site, lab in enumerate(labs.values(), 1):
        lab.historian.primary.sql(_PLANT.format(site=site))
    return labs


@pytest.fixture(scope="module", params=sorted({*HUB_SERVERS[:1], *HUB_SERVERS[-1:]}), ids=major_of)
def sessions(request, labs):
    with hub_over(labs, request.param, allow_stale=True) as hub:
        (hub.sql_dir / "shared.sql").write_text(_SHARED)
        hub.reload()
        with hub.session() as fleet, union_of(hub, labs, ["tags", "readings"]) as union:
            union.execute(_SHARED)
            yield fleet, union


@pytest.mark.parametrize("source", _MIXING)
def test_a_join_that_says_nothing_of_the_historians_is_refused(sessions, source):
    query = f"SELECT count(*) FROM {source}"
    with fails("0A000", r"other historians' rows.*Add the condition \w.historian = \w.historian"):
        sessions[0].execute(query)
    compare(sessions, query.replace("true", _TIE))


@pytest.mark.parametrize("source", _HARMLESS)
def test_all_else_is_answered(sessions, source):
    compare(sessions, f"SELECT count(*) FROM {source}")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM ({} GROUP BY 1, 2) g WHERE name ILIKE 'kv'",
        "{} GROUP BY 1, 2 HAVING name ILIKE 'kv'",
        "SELECT * FROM (SELECT * FROM ({0} GROUP BY 1, 2) a UNION ALL {0} GROUP BY 1, 2) g"
        " WHERE name ~* 'kv'",
        "SELECT * FROM sites LEFT JOIN ({} GROUP BY 1, 2) g USING (historian) WHERE lower(name) = 'kv'",
        "SELECT * FROM (SELECT historian, name, sum(1 / (value / 400)) OVER (PARTITION BY historian, name)"
        " FROM readings JOIN tags USING (historian) WHERE id = tag_id) g WHERE name ILIKE 'kv'",
    ],
)
def test_a_condition_that_stays_on_the_hub_guards_the_groups_that_it_leaves_out(sessions, query):
    fails_for_mw = """SELECT historian, name, sum(1 / (value / 400))
                      FROM readings JOIN tags USING (historian) WHERE id = tag_id"""
    assert compare_unordered(sessions, query.format(fails_for_mw))


def test_groups_that_cannot_fail_stay_on_the_mirrors_below_such_a_condition(sessions):
    query = """SELECT * FROM (SELECT historian, name, avg(value / 10)
               FROM readings JOIN tags USING (historian) GROUP BY 1, 2) g WHERE name ILIKE 'kv'"""
    compare_unordered(sessions, query)
    assert last_query(sessions[0], "rows") == {"north": 2, "south": 2}


def test_a_view_and_a_plants_function_count_as_their_tables(sessions):
    for source in "named", "readings JOIN all_tags() ON all_tags = tag_id":
        with fails("0A000", "other historians' rows"):
            sessions[0].execute(f"SELECT FROM {source}")


def test_an_arm_of_a_union_that_renames_its_historians_is_not_tied(sessions):
    with fails("0A000", "other historians' rows"):
        sessions[0].execute(
            """SELECT FROM readings r
               JOIN (SELECT historian, id FROM tags UNION ALL SELECT 'north', id FROM tags) t
               ON (t.historian, id) = (r.historian, tag_id)"""
        )


@pytest.mark.parametrize(
    "source",
    [
        "readings WHERE {} = historian",
        "readings WHERE (historian = {} AND value > 0) OR (historian = 'north' AND value < 0)",
        "tags t LEFT JOIN readings r ON (r.historian, tag_id) = (t.historian, id) WHERE r.historian = {}",
    ],
)
def test_a_subquery_that_ties_is_asked_for_once(sessions, source):
    """Both sites have the least id, and two runs could each choose another."""
    query = "SELECT count(*) FROM " + source.format("(SELECT historian FROM tags ORDER BY id LIMIT 1)")
    assert rows(sessions[0], query) == [(2,)]
    assert sum("LIMIT" in line for line, in rows(sessions[0], f"EXPLAIN {query}")) == 1


def test_a_setting_allows_it(sessions):
    fleet = sessions[0]
    with fleet.transaction():
        fleet.execute(
            "SET LOCAL pgdiode.allow_mixed_joins = on; PREPARE peak AS SELECT max(value) FROM named"
        )
        assert rows(fleet, "EXECUTE peak") == [(402,)]
        compare(sessions, f"SELECT count(*) FROM {_MIXING[0]}")
    with fails("0A000", "other historians' rows"):
        fleet.execute("EXECUTE peak")


def test_one_historian_has_nothing_to_mix(labs):
    query = "SELECT max(value) FROM readings JOIN tags ON id = tag_id WHERE name = 'MW'"
    with hub_over({"north": labs["north"]}, HUB_SERVERS[0], allow_stale=True) as hub:
        assert hub.value(query) == 101
