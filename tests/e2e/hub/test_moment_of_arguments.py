"""The arguments of one CALL or EXECUTE see half of a commit."""

import pytest
from hub_tools import HUB_SERVERS, change, hub_over, needs_hub, rows
from test_one_moment import held_at_the_gate
from verdict import open_bug, promise

pytestmark = needs_hub

_ROUTINES = """
CREATE FUNCTION gate() RETURNS int LANGUAGE sql AS 'SELECT 0 FROM pg_advisory_xact_lock_shared(1)';
CREATE FUNCTION count_of(t regclass) RETURNS bigint STABLE LANGUAGE plpgsql
  AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || t INTO n; RETURN n; END $$;
CREATE PROCEDURE subtract(INOUT a bigint, b bigint) LANGUAGE sql AS 'SELECT a - b';
"""


@pytest.fixture(scope="module")
def site(create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE readings (n int); CREATE TABLE alarms (n int)")
    with hub_over({"north": lab}, HUB_SERVERS[-1], allow_stale=True) as hub:
        (hub.sql_dir / "routines.sql").write_text(_ROUTINES)
        hub.reload()
        yield lab, hub


@open_bug("each function among the arguments counts as a statement of its own")
@pytest.mark.parametrize("command", ["CALL", "EXECUTE"])
def test_the_arguments_of_one_command_share_a_moment(site, command):
    lab, hub = site
    query = f"{command} subtract(count_of('readings') + gate(), count_of('alarms'))"
    with hub.session() as alice:
        alice.execute("PREPARE subtract (bigint, bigint) AS SELECT $1 - $2")
        assert rows(alice, query) == [(0,)]
        with held_at_the_gate(hub, alice, query) as answer:
            change(lab, "INSERT INTO readings VALUES (1); INSERT INTO alarms VALUES (1)")
    promise(answer.result() == [(0,)], f"the counts differ by {answer.result()}")
