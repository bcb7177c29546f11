"""The arguments of one CALL or EXECUTE see a historian at one moment."""

import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, needs_hub, rows, warnings_of
from kits.hub_gate import held_at_the_gate
from verdict import promise

from lab.hub import major_of

pytestmark = needs_hub

_ROUTINES = """
CREATE FUNCTION gate() RETURNS int LANGUAGE sql AS 'SELECT 0 FROM pg_advisory_xact_lock_shared(1)';
CREATE FUNCTION count_of(t regclass) RETURNS bigint STABLE LANGUAGE plpgsql
  AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || t INTO n; RETURN n; END $$;
CREATE PROCEDURE subtract(INOUT a bigint, b bigint) LANGUAGE sql AS 'SELECT a - b';
CREATE PROCEDURE commit_and_subtract(INOUT a bigint, b bigint) LANGUAGE plpgsql
  AS 'BEGIN COMMIT; a := a - b; ROLLBACK; END';
"""


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=lambda server: f"hub{major_of(server)}")
def site(request, create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE readings (n int); CREATE TABLE alarms (n int)")
    with hub_over(
        {"north": lab}, request.param, allow_stale=True
    ) as hub, lab.historian.primary.connect() as keeper:
        keeper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")  # So replay cancels nothing.
        (hub.sql_dir / "routines.sql").write_text(_ROUTINES)
        hub.reload()
        yield lab, hub


@pytest.mark.parametrize("command", ["CALL subtract", "CALL commit_and_subtract", "EXECUTE subtract"])
def test_the_arguments_of_one_command_share_a_moment(site, command):
    lab, hub = site
    query = f"{command}(count_of('readings') + gate(), count_of('alarms'))"
    with hub.session() as alice:
        alice.execute("PREPARE subtract (bigint, bigint) AS SELECT $1 - $2")
        warnings = warnings_of(alice)
        with fails("22012", "division by zero"):
            alice.execute(query.replace("+", "/"))
        assert rows(alice, query) == [(0,)]
        with held_at_the_gate(hub, alice, query) as answer:
            change(lab, "INSERT INTO readings VALUES (1); INSERT INTO alarms VALUES (1)")
    promise(answer.result() == [(0,)], f"the counts differ by {answer.result()}")
    assert [warning for warning in warnings if "old data" not in warning] == []
