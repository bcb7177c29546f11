"""One historian's synchronous standby is 5 s behind, and another historian has the same sender process."""

import pytest
from kits.plant_network import Relay
from psycopg.conninfo import make_conninfo
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, repeating, within
from verdict import promise


@pytest.mark.long
@pytest.mark.parametrize("shared", [True, False])
def test_a_neighbours_commits_do_not_stop_shipping(new_lab, after_labs, shared):
    lab = new_lab(FOR_PLANT, historians=2, shared_link=shared)
    h, neighbour = lab.historians
    mirror = h.mirrors[0]
    neighbour.primary.configure({"synchronous_commit": "off", "wal_writer_delay": "1s"})
    neighbour.primary.restart()
    standby = add_standby(lab)
    relay = after_labs.enter_context(Relay(h.primary))
    standby.stop()
    with (standby.data_dir / "postgresql.auto.conf").open("a") as file:
        print(f"primary_conninfo = '{make_conninfo(h.primary.sender_dsn, port=relay.port)}'", file=file)
    standby.start()
    standby.become_synchronous()
    bring_up(lab)
    with repeating(lambda: neighbour.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')"), 0.1):
        relay.delay = 5
        h.primary.sql("INSERT INTO marks VALUES (1, 1)")
        shown = within(45, lambda: mirror.value("SELECT count(*) FROM marks"), 0.5)
        saw = f"after the standby confirmed a commit: {brief(mirror)}"
        relay.delay = 0
    promise(shown, saw)
