"""A plant whose role has a schema of its own does not change what a name means at the other plants."""

import pytest
from hub_tools import HUB_SERVERS, hub_over, is_refusal, needs_hub, outcome
from verdict import promise

pytestmark = needs_hub

_QUERY = "SELECT count(*) FROM sites"


@pytest.mark.parametrize("schema", ["other", "reader"])
def test_a_total_lacks_no_plant(create_plant, schema):
    labs = {"north": create_plant(), "south": create_plant()}
    for lab in labs.values():
        lab.historian.primary.sql("CREATE TABLE sites AS SELECT generate_series(1, 3) n")
    labs["north"].historian.primary.sql(
        f"""CREATE SCHEMA {schema} CREATE VIEW sites AS TABLE public.sites;
        GRANT USAGE ON SCHEMA {schema} TO reader; GRANT SELECT ON {schema}.sites TO reader"""
    )
    with hub_over(labs, HUB_SERVERS[0], allow_stale=True) as hub, hub.session() as session:
        assert [lab.historian.mirrors[0].value(_QUERY) for lab in labs.values()] == [3, 3]
        got = outcome(session, _QUERY)
    promise(got == [(6,)] or is_refusal(got), f"the mirrors have 6 rows, and the hub gives {got}")
