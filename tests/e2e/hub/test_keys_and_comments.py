"""Tools see the plants' keys and comments on a hub, with `historian` first, and can read every column."""

import contextlib

import pyodbc
import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows
from psycopg.conninfo import conninfo_to_dict
from same_answers import compare

from lab.hub import major_of

pytestmark = needs_hub

_PLANT = """
DROP TABLE IF EXISTS tags, readings, notes CASCADE;
CREATE TABLE tags (name text, id int PRIMARY KEY, extra json, cost money);
CREATE TABLE readings (ts int, tag int REFERENCES tags, PRIMARY KEY (tag, ts));
CREATE TABLE notes (id int {key});
INSERT INTO tags VALUES ('MW', {site}, '[1]', 12.5), ('KV', 3 - {site}, '[2]', NULL);
INSERT INTO readings SELECT generate_series(1, 10 * id), id FROM tags;
COMMENT ON TABLE tags IS 'What is measured'; COMMENT ON COLUMN tags.name IS 'O''Neill''s naming, in °C'"""
_KEYS = """SELECT conrelid::regclass::text, pg_get_constraintdef(oid) FROM pg_constraint
           WHERE connamespace = 'public'::regnamespace AND contype IN ('p', 'f') ORDER BY 1, 2"""
_COMMENTS = "SELECT obj_description('tags'::regclass, 'pg_class'), col_description('tags'::regclass, 2)"
_GROUPED = """SELECT t.historian, id, {}, count(*)
    FROM tags t JOIN readings r ON (r.historian, tag) = (t.historian, id) GROUP BY 1, 2 ORDER BY 1, 2"""


@pytest.fixture(scope="module")
def labs(create_plant):
    return {"north": create_plant(), "south": create_plant()}


@pytest.fixture(scope="module", params=sorted({*HUB_SERVERS[:1], *HUB_SERVERS[-1:]}), ids=major_of)
def shared_hub(request, labs):
    with hub_over(labs, request.param, allow_stale=True) as hub:
        yield hub


@pytest.fixture
def alice(hub, labs):
    for site, lab in enumerate(labs.values(), 1):
        change(lab, _PLANT.format(site=site, key="PRIMARY KEY" if site == 1 else ""))
    hub.reload()
    with hub.session() as session:
        yield session


def test_tools_see_the_keys_that_all_plants_have(hub, labs, alice):
    keys = [
        ("readings", "FOREIGN KEY (historian, tag) REFERENCES tags(historian, id)"),
        ("readings", "PRIMARY KEY (historian, tag, ts)"),
        ("tags", "PRIMARY KEY (historian, id)"),
    ]
    comments = [("What is measured", "O'Neill's naming, in °C")]
    assert (rows(alice, _KEYS), rows(alice, _COMMENTS)) == (keys, comments)
    source = "Driver=PostgreSQL Unicode;Server={host};Port={port};Database={dbname};Uid={user};Pwd={password}"
    with contextlib.closing(
        pyodbc.connect(source.format(**conninfo_to_dict(hub.dsn)) + ";SSLMode=require")
    ) as odbc:
        assert [row[3] for row in odbc.cursor().primaryKeys("readings")] == ["historian", "tag", "ts"]
        references = odbc.cursor().foreignKeys(foreignTable="readings")
        assert [(row[2], row[3], row[7]) for row in references] == [
            ("tags", "historian", "historian"),
            ("tags", "id", "tag"),
        ]

    with alice.transaction(force_rollback=True):
        alice.execute("TABLE tags")  # So the table is set aside, and not dropped.
        alice.execute("CREATE TEMP VIEW grouped AS SELECT name FROM tags GROUP BY historian, id")
        change(labs["north"], "ALTER TABLE tags ALTER id TYPE int8")
        hub.reload()
        alice.execute("EXPLAIN TABLE grouped")  # The former table keeps its key.
    assert (rows(alice, _KEYS), rows(alice, _COMMENTS)) == (keys, comments)

    change(labs["south"], "ALTER TABLE tags DROP CONSTRAINT tags_pkey CASCADE")
    for lab in labs.values():
        change(lab, "COMMENT ON TABLE tags IS NULL")
    hub.reload()
    assert (rows(alice, _KEYS), rows(alice, _COMMENTS)[0][0]) == (keys[1:2], None)
    with fails("42803", "must appear in the GROUP BY"):
        alice.execute(_GROUPED.format("name"))


def test_grouping_by_a_primary_key_gives_the_other_columns(hub, alice):
    (hub.sql_dir / "counts.sql").write_text(f"CREATE VIEW counts AS {_GROUPED.format('name')}")
    hub.reload()
    wanted = [("north", 1, "MW", 10), ("north", 2, "KV", 20), ("south", 1, "KV", 10), ("south", 2, "MW", 20)]
    for query in _GROUPED.format("name"), "TABLE counts", _GROUPED.format("(SELECT name)"):
        assert rows(alice, query) == wanted
        assert last_query(alice, "rows") == {"north": 2, "south": 2}
    with hub.session() as plain:
        plain.execute("SET pgdiode.pushdown = off")
        for columns in "extra, cost", "t::text", "name || count(*)":
            compare([alice, plain], _GROUPED.format(columns))
            compare([alice, plain], f"SELECT count(*) FROM ({_GROUPED.format(columns)}) g")
    with fails("42803", "must appear in the GROUP BY"):
        alice.execute("SELECT name FROM tags GROUP BY id")


def test_a_key_that_some_rows_need_not_obey_is_not_shown(hub, labs, alice):
    change(labs["north"], "CREATE TABLE old_tags () INHERITS (tags)")
    change(
        labs["south"],
        """DROP TABLE IF EXISTS whole; CREATE TABLE whole (id int) PARTITION BY LIST (id);
           ALTER TABLE whole ATTACH PARTITION notes DEFAULT;
           CREATE TABLE _hyper_1_1_chunk () INHERITS (readings)""",
    )
    hub.reload()
    hub.reload()  # Only once a plant lacks a table is it asked for a partition of that name.
    assert rows(alice, _KEYS) == [("readings", "PRIMARY KEY (historian, tag, ts)")]


def test_nothing_goes_on_grouping_by_a_key_that_a_plant_has_dropped(hub, labs, alice):
    query = "SELECT name, count(*) FROM tags GROUP BY historian, id"
    alice.execute(f"CREATE TEMP VIEW grouped AS {query}; PREPARE grouped AS {query}; EXECUTE grouped")
    change(labs["south"], "ALTER TABLE tags DROP CONSTRAINT tags_pkey CASCADE")
    hub.reload()
    for stale in "EXECUTE grouped", "TABLE grouped":
        with fails("42803", "GROUP BY"):
            alice.execute(stale)


@pytest.mark.parametrize(
    "lose_key",
    [
        "ALTER TABLE tags DROP CONSTRAINT tags_pkey CASCADE; INSERT INTO tags VALUES ('A', 1)",
        """ALTER TABLE tags DROP CONSTRAINT tags_pkey CASCADE, ADD PRIMARY KEY (id, name);
           INSERT INTO tags VALUES ('A', 1)""",
        "CREATE TABLE old_tags () INHERITS (tags); INSERT INTO old_tags VALUES ('A', 1)",
    ],
    ids=["dropped", "widened", "child"],
)
def test_no_group_is_split_before_the_hub_has_followed_a_lost_key(hub, labs, alice, lose_key):
    grouped = "SELECT historian, id, name FROM tags GROUP BY 1, 2"
    alice.execute(
        f"""PREPARE grouped AS {grouped}; EXECUTE grouped;
            CREATE FUNCTION pg_temp.grouped() RETURNS TABLE (h text, i int, n text) STABLE LANGUAGE sql
              AS '{grouped}'"""
    )
    with hub.frozen(children=False):
        change(labs["south"], lose_key)
        for query in grouped, "EXECUTE grouped", "SELECT * FROM pg_temp.grouped()", _GROUPED.format("name"):
            with fails("HV021", '"south".*no longer has the primary key'):
                alice.execute(query)
        assert len(rows(alice, f"SELECT * FROM ({grouped}) g WHERE historian = 'north'")) == 2
        assert len(rows(alice, f"{grouped}, 3")) == 5


def test_comments_come_only_from_plants_that_everybody_may_read_them_on(hub, labs, alice):
    change(labs["south"], "COMMENT ON TABLE notes IS 'Only in the south'")
    comments = "SELECT obj_description('tags'::regclass), obj_description('notes'::regclass)"
    everywhere = {"for": ["alice"], "role": "reader"}
    in_the_north = {"role": "reader", "historians": ["north"]}
    hub.reload({"mapping": [everywhere, in_the_north]})
    assert rows(alice, comments) == [("What is measured", "Only in the south")]
    with hub.also(person=[hub.person("bob")]):
        assert rows(alice, comments) == [("What is measured", None)]
    change(
        labs["south"], "REVOKE ALL ON pg_description FROM PUBLIC; GRANT SELECT ON pg_description TO reader"
    )
    try:
        hub.reload()
        assert rows(alice, comments) == [("What is measured", None)]
    finally:
        change(labs["south"], "GRANT SELECT ON pg_description TO PUBLIC")


def test_a_driver_is_told_that_an_opaque_value_is_text(alice):
    for binary in False, True:
        found = alice.execute("SELECT id, cost, name FROM tags WHERE cost IS NOT NULL", binary=binary)
        assert [column.type_code for column in found.description] == [23, 25, 25]
        assert "12.50" in found.fetchone()[1]
    with fails("42883", "could not identify an ordering operator"):
        alice.execute("SELECT cost FROM tags ORDER BY 1")
