"""Each everyday query is one statement for each mirror, which sends only what the plant's own form gives."""

import re

import pytest
from hub_tools import HUB_SERVERS, hub_over, last_query, needs_hub, rows

from lab import Options, everyday
from lab.build import CHECKOUT

pytestmark = needs_hub


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {name: create_plant(primary_settings={"timezone": "UTC"}) for name in ("h2", "h3")}
    for name, lab in labs.items():
        everyday.fill(lab.historian, int(name[1:]), Options.pg_bin, tags=100, thin=10)
    return labs


@pytest.fixture(scope="module")
def alice(labs):
    with hub_over(
        labs, HUB_SERVERS[-1], allow_stale=True, may_lack=everyday.MAY_LACK
    ) as hub, hub.session() as session:
        yield session


def test_each_pulls_what_the_plants_would_give(labs, alice):
    for query in everyday.queries():
        answers = {
            name: labs[name].historian.primary.sql(query.on_plant(name)) for name in query.asks(list(labs))
        }
        assert any(answers.values()), query.name
        assert everyday.same_rows(rows(alice, query.on_hub), query.merged(answers)), query.name
        assert last_query(alice, "rows") == {name: len(found) for name, found in answers.items()}, query.name
        assert set(last_query(alice, "attempts").values()) == {1}, query.name


def test_the_manuals_recipes_pull_only_their_answers(alice):
    page = (CHECKOUT / "docs/hub.md").read_text().split("## Set one up")[0]
    # The readings end at that time.
    page = page.replace("now()", "timestamptz '2027-01-09 12:00Z'").replace("'north'", "'h2'")
    *queries, extract = re.findall(r"^```sql\n(.*?)^```", page, re.M | re.S)
    assert len(queries) == 4
    for query in queries:
        assert 0 < len(rows(alice, query)) == sum(last_query(alice, "rows").values()), query
    with alice.cursor().copy(extract) as copy:
        header, *lines = [bytes(line) for line in copy]
    assert header == b"historian,name,ts,value\n"
    assert 0 < len(lines) == sum(last_query(alice, "rows").values())
