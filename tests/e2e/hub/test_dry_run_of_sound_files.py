"""A reader's query does not make a hub refuse sound SQL files, and so keep a right that they revoke."""

import contextlib

import pytest
from hub_tools import HUB_SERVERS, hub_over, is_refusal, needs_hub, outcome, waiting_query
from verdict import promise

pytestmark = needs_hub

_OPEN = "CREATE EXTENSION IF NOT EXISTS pg_trgm; CREATE TABLE pay AS SELECT 9 AS n;"
_CLOSED = f"{_OPEN} REVOKE ALL ON pay FROM PUBLIC; CREATE VIEW alike AS SELECT similarity('pump', 'pumps')"


@pytest.fixture(scope="module")
def shared_hub(create_plant):
    with hub_over({"north": create_plant()}, HUB_SERVERS[0]) as hub:
        yield hub


@pytest.mark.parametrize("busy", [False, True], ids=["idle", "busy"])
def test_a_revoke_counts_beside_a_new_use_of_an_extension(hub, busy):
    file = hub.sql_dir / "a.sql"
    file.write_text(_OPEN)
    hub.reload()
    with waiting_query(hub, "SELECT pg_sleep(600) FROM pay") if busy else contextlib.nullcontext():
        file.write_text(_CLOSED)
        reload = hub.run("reload", check=False)
        with hub.session() as session:
            got = outcome(session, "TABLE pay")
    promise(is_refusal(got), f"a new session gets {got} after the reload said {reload.stderr!r}")
