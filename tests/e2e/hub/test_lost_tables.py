"""While one plant drops something and makes it again, no total silently lacks that plant."""

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, last_query, needs_hub, rows, warnings_of
from steps import ask
from verdict import open_bug, promise

from lab import wait_for

pytestmark = needs_hub

_MAKE = "DROP TABLE IF EXISTS daily; CREATE TABLE daily AS SELECT 1 AS tag, 1000 AS mwh"
_NAME = '"public"."daily"'
_TOTAL = "SELECT sum(mwh) FROM daily"


@pytest.fixture(scope="module")
def labs(create_plant):
    return {"north": create_plant(), "south": create_plant()}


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
def test_a_historian_cannot_answer_for_what_it_has_lately_lost(hub, labs, drop, column, restarts):
    if restarts:
        hub.stop()
    change(labs["north"], drop)
    if restarts:
        start(hub)
    hub.reload()
    with hub.session() as alice:
        with fails("HV021", 'historian "north"'):
            alice.execute(_TOTAL)
        drift = "SELECT column_name, historian, on_plant FROM pgdiode.drift"
        assert rows(alice, drift) == [(column, "north", "lately lost")]
        assert rows(alice, f"{_TOTAL} WHERE historian = 'south'") == [(1000,)]
        warnings = warnings_of(alice)
        alice.execute("SET pgdiode.allow_partial = on")
        assert rows(alice, _TOTAL) == [(1000,)]
        assert 'historian "north" has changed a table\'s definition, and is left out' in warnings
    change(labs["north"], _MAKE)
    assert hub.value(_TOTAL) == 2000


def test_after_a_day_the_historian_gives_no_rows_and_says_what_it_lacks(hub, labs):
    change(labs["north"], "DROP TABLE daily")
    hub.reload()
    hub.admin.sql("UPDATE pgdiode.former_tables SET lost_at = lost_at - interval '25 h'")
    hub.reload()
    with hub.session() as alice:
        assert rows(alice, _TOTAL) == [(1000,)]
        assert last_query(alice, "lacks") == {"north": _NAME, "south": None}


def test_a_column_that_a_historian_never_had_is_null(hub, labs):
    change(labs["south"], "ALTER TABLE daily ADD peak int DEFAULT 7")
    hub.reload()
    with hub.session() as alice:
        assert rows(alice, "SELECT peak FROM daily ORDER BY historian") == [(None,), (7,)]
        assert last_query(alice, "lacks") == {"north": f"'peak' of {_NAME}", "south": None}


def test_a_hub_starts_although_its_list_of_tables_is_damaged(hub):
    hub.stop()
    file = hub.data_dir / "known-tables.json"
    file.write_text(file.read_text()[:-9])
    start(hub)
    assert hub.value(_TOTAL) == 2000
    assert f"{file.name}: invalid input syntax" in hub.log()


@open_bug("only the hub's own list says that a plant once had a table")
def test_a_hub_that_starts_with_an_empty_disk_gives_no_short_total(hub, labs):
    assert hub.value(_TOTAL) == 2000
    hub.stop()
    hub.wipe()
    change(labs["north"], "DROP TABLE daily")
    start(hub)
    hub.reload()
    total, error = ask(hub, _TOTAL, connect_timeout=120)
    promise(total != 1000, f"the total is {total}: {error}")
