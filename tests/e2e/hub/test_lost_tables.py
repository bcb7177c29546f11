"""No total silently lacks a plant, whether that has lost a table, never had it, or is misspelt."""

import json

import psycopg
import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows, warnings_of

from lab import wait_for

pytestmark = needs_hub

_MAKE = "DROP TABLE IF EXISTS daily; CREATE TABLE daily AS SELECT 1 AS tag, 1000 AS mwh"
_NAME = '"public"."daily"'
_TOTAL = "SELECT sum(mwh) FROM daily"


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {"north": create_plant(), "south": create_plant()}
    for lab in labs.values():
        lab.historian.primary.sql("CREATE TABLE sites AS SELECT 1 AS id")
    return labs


@pytest.fixture(scope="module")
def shared_hub(labs):
    with hub_over(labs, HUB_SERVERS[-1], allow_stale=True) as hub:
        yield hub


@pytest.fixture(autouse=True)
def daily(hub, labs):
    for lab in labs.values():
        change(lab, _MAKE)
    hub.reload()


def start(hub):
    hub.start()
    hub.wait_for_historians()
    wait_for(hub.answers, "a new server", interval=0.1)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("drop, column", [("DROP TABLE daily", None), ("ALTER TABLE daily DROP mwh", "mwh")])
def test_a_historian_cannot_answer_for_what_it_has_lost(hub, labs, drop, column, restarts):
    if restarts:
        hub.stop()
    change(labs["north"], drop)
    if restarts:
        start(hub)
    hub.reload()
    with hub.session() as alice:
        with fails("HV021", 'historian "north" lacks.*public.daily.*may_lack'):
            alice.execute(_TOTAL)
        drift = "SELECT column_name, historian, on_plant FROM pgdiode.drift"
        assert rows(alice, drift) == [(column, "north", "lost" if column else "absent")]
        assert rows(alice, f"{_TOTAL} WHERE historian = 'south'") == [(1000,)]
        with fails("HV021", 'historian "north" lacks.*public.daily'):
            alice.execute("SELECT sum(mwh) FROM sites JOIN daily USING (historian)")
        for source in (
            "sites s LEFT JOIN daily d ON d.historian = s.historian AND d.historian LIKE 's%'",
            "(SELECT 0 AS mwh FROM sites UNION ALL SELECT mwh FROM daily WHERE historian LIKE 's%') u",
        ):
            assert rows(alice, f"SELECT sum(mwh) FROM {source}") == [(1000,)]
        warnings = warnings_of(alice)
        alice.execute("SET pgdiode.allow_partial = on")
        assert rows(alice, _TOTAL) == [(1000,)]
        assert 'historian "north" lacks a table or column that the query needs, and is left out' in warnings
    change(labs["north"], _MAKE)
    assert hub.value(_TOTAL) == 2000


def test_a_subquery_needs_its_table_only_where_a_row_reaches_it(hub, labs):
    change(labs["north"], "DROP TABLE daily")
    hub.reload()
    own = "(SELECT sum(mwh) FROM daily WHERE historian = s.historian)"
    assert hub.value(f"SELECT sum(CASE historian WHEN 'south' THEN {own} END) FROM sites s") == 1000
    assert hub.value(f"SELECT n FROM sites s, LATERAL {own} d (n) WHERE historian || id = 'south1'") == 1000


@pytest.mark.parametrize(
    "drop, names, lacks",
    [
        ("DROP TABLE daily", ["daily"], _NAME),
        ("DROP TABLE daily", ["other", ' Public\u00a0. "D*y"\u3000'], _NAME),
        ("ALTER TABLE daily DROP mwh", ["public.daily.mwh"], f"'mwh' of {_NAME}"),
    ],
)
def test_a_historian_may_lack_what_the_configuration_lists(hub, labs, drop, names, lacks):
    change(labs["north"], drop)
    north, south = hub.config()["historian"]
    near_misses = ["d_ily", "dail%", "other.daily", "public.daily.tag", "daily.mwh"]
    hub.reload({"may_lack": near_misses, "historian": [north, south | {"may_lack": names}]})
    with hub.session() as alice:
        with fails("HV021", 'historian "north" lacks'):
            alice.execute(_TOTAL)
        warnings = warnings_of(alice)
        for settings in (
            {"historian": [north | {"may_lack": names}, south]},
            {"historian": [north, south], "may_lack": names},
        ):
            hub.reload(settings)
            assert rows(alice, _TOTAL) == [(1000,)]
            assert last_query(alice, "lacks") == {"north": lacks, "south": None}
        assert warnings == []


def test_a_table_of_one_plant_is_read_by_asking_that_historian(hub, labs):
    change(labs["south"], "CREATE TABLE solar AS SELECT 1 AS tag")
    hub.reload()
    with hub.session() as alice:
        with fails("HV021", 'historian "north" lacks.*it has no table public.solar'):
            alice.execute("TABLE solar")
        both = f"SELECT ({_TOTAL}), count(*) FROM solar JOIN daily USING (historian, tag)"
        assert rows(alice, f"{both} WHERE historian = 'south'") == [(2000, 1)]
    change(labs["south"], "DROP TABLE solar")


def test_a_column_that_a_historian_never_had_is_null_only_where_that_shows(hub, labs):
    change(labs["south"], "ALTER TABLE daily ADD peak int DEFAULT 7")
    hub.reload()
    with hub.session() as alice:
        warnings = warnings_of(alice)
        assert rows(alice, _TOTAL) == [(2000,)]
        assert rows(alice, "SELECT peak FROM daily ORDER BY historian") == [(None,), (7,)]
        assert warnings == [f"""historian "north" lacks 'peak' of {_NAME}, and gives null for it"""]
        assert last_query(alice, "lacks") == {"north": f"'peak' of {_NAME}", "south": None}
        shown = "SELECT * FROM (SELECT d.* FROM daily d JOIN sites USING (historian) WHERE mwh > 0 LIMIT 5) d"
        assert rows(alice, f"{shown} ORDER BY historian") == [("north", 1, 1000, None), ("south", 1, 1000, 7)]
        worked_on = [
            "SELECT sum(peak) FROM daily",
            "SELECT sum(mwh) FROM daily WHERE peak > 0",
            "SELECT mwh - peak FROM daily",
            "SELECT peak, sum(mwh) FROM daily GROUP BY 1",
            "SELECT mwh FROM daily ORDER BY peak DESC NULLS LAST LIMIT 1",
            f"SELECT sum(peak) FROM ({shown}) s",
            "SELECT 1 WHERE 7 IN (SELECT peak FROM daily)",
            "SELECT 7 INTERSECT SELECT peak FROM daily",
            "WITH d AS MATERIALIZED (TABLE daily) SELECT max(peak) FROM d",
        ]
        for query in worked_on:
            with fails("HV021", r'"north" lacks.*may_lack = \["public.daily.peak"\]'):
                alice.execute(query)
        assert rows(alice, "SELECT sum(peak) FROM daily WHERE historian = 'south'") == [(7,)]
        hub.reload({"may_lack": ["public.daily.peak"]})
        for query in worked_on:
            assert rows(alice, query)


def last_survey(hub):
    """The JSON within that record."""
    return json.JSONDecoder().raw_decode(
        (hub.data_dir / "last-survey").read_bytes()[12:].decode(errors="replace")
    )[0]


def test_a_lost_column_is_remembered_although_the_list_of_tables_is_damaged(hub, labs):
    assert hub.value(_TOTAL) == 2000
    change(labs["north"], "ALTER TABLE daily DROP mwh")
    hub.reload()
    for name in "last-survey", "last-survey.twin", "last-survey":
        hub.stop()
        (hub.data_dir / name).write_bytes((hub.data_dir / name).read_bytes()[:100])
        start(hub)
        hub.reload()
        with fails("HV021", 'historian "north" lacks.*public.daily'):
            hub.sql(_TOTAL)


@pytest.mark.parametrize("names", [["last-survey", "last-survey.twin"], ["last-survey.json"]])
def test_a_hub_with_no_sound_list_of_tables_says_so_and_does_not_start(hub, names):
    hub.stop()
    for name in names:
        (hub.data_dir / name).write_text('{"databases" : [')
    hub.start()
    wait_for(lambda: f"{names[0]} is damaged" in hub.log(), "the hub to say why")
    with pytest.raises(psycopg.Error):
        hub.sql(_TOTAL)
    hub.stop()
    for name in names:
        (hub.data_dir / name).unlink()
    start(hub)
    assert hub.value(_TOTAL) == 2000


def test_a_hub_that_starts_with_an_empty_disk_gives_no_short_total(hub, labs):
    assert hub.value(_TOTAL) == 2000
    hub.stop()
    hub.wipe()
    change(labs["north"], "DROP TABLE daily")
    start(hub)
    hub.reload()
    with fails("HV021", 'historian "north" lacks'):
        hub.sql(_TOTAL)


def test_a_table_that_a_hub_of_0_5_1_read_as_empty_must_be_listed_too(hub, labs):
    change(labs["north"], "DROP TABLE daily")
    hub.reload()
    hub.stop()
    survey = last_survey(hub)
    older = hub.data_dir / "known-tables.json"
    older.write_text(json.dumps({"databases": survey["databases"], "tables": survey["tables"], "lost": []}))
    for _ in range(2):
        hub.stop()
        start(hub)
        assert not older.exists()
        with fails("HV021", r'historian "north" lacks.*may_lack = \["public.daily"\]'):
            hub.sql(_TOTAL)
    hub.reload({"may_lack": ["public.daily"]})
    assert hub.value(_TOTAL) == 1000


@pytest.mark.parametrize("upgraded", [True, False])
def test_a_table_that_one_plant_has_as_a_partition_is_not_lacked(hub, labs, upgraded):
    change(
        labs["north"],
        """DROP TABLE daily; CREATE TABLE years (tag int, mwh int) PARTITION BY LIST (tag);
        CREATE TABLE daily PARTITION OF years DEFAULT; INSERT INTO years VALUES (1, 1000)""",
    )
    hub.reload({"may_lack": ["years"] if upgraded else ["*"]})
    if upgraded:
        hub.stop()
        survey = last_survey(hub)
        for plant in survey["databases"]:
            plant.update(
                digest="", database={k: v for k, v in plant["database"].items() if k != "partitions"}
            )
        older = {"databases": survey["databases"], "tables": survey["tables"], "lost": []}
        (hub.data_dir / "known-tables.json").write_text(json.dumps(older))
        start(hub)
    hub.reload()
    try:
        assert hub.value(_TOTAL) == 2000
    finally:
        change(labs["north"], "DROP TABLE years")


def test_a_condition_names_only_historians_that_there_are_or_were(hub):
    queries = [
        f"{_TOTAL} WHERE historian IN ('south', 'North')",
        f"{_TOTAL} WHERE historian = 'south' OR 'North' = historian AND tag = 1",
        f"{_TOTAL} WHERE historian = ANY ('{{south, North, NULL}}')",
        "WITH d AS (TABLE daily UNION TABLE daily)"
        " SELECT sum(mwh) FROM d WHERE historian IN ('south', 'North')",
        "SELECT sum(a.mwh) FROM daily a JOIN daily b USING (historian) WHERE historian IN ('south', 'North')",
    ]
    with hub.session() as alice:
        for query in queries:
            with fails("42704", "no historian \"North\".*meant 'north'"):
                alice.execute(query)
        with_total = "SELECT historian, mwh FROM daily UNION ALL SELECT 'total', 5"
        assert rows(alice, f"SELECT mwh FROM ({with_total}) t WHERE historian = 'total'") == [(5,)]
        assert rows(alice, f"{_TOTAL} WHERE historian = %s", "east") == [(None,)]
        hub.reload({"retired_historians": ["North"]})
        for query in queries:
            assert rows(alice, query) == [(1000,)]
