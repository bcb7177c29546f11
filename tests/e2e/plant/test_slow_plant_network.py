"""The network inside the plant is slow, though it works."""

from kits.plant_network import Relay
from psycopg.conninfo import make_conninfo
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, within
from verdict import promise


def test_commits_are_shipped_while_the_synchronous_standby_is_5_s_behind(new_lab, after_labs):
    lab = new_lab(FOR_PLANT)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    standby = add_standby(lab)
    relay = after_labs.enter_context(Relay(h.primary))
    standby.stop()
    with (standby.data_dir / "postgresql.auto.conf").open("a") as file:
        print(f"primary_conninfo = '{make_conninfo(h.primary.sender_dsn, port=relay.port)}'", file=file)
    standby.start()
    standby.become_synchronous()
    bring_up(lab)
    relay.delay = 5
    h.primary.sql("INSERT INTO marks VALUES (1, 1)")
    shown = within(20, lambda: mirror.value("SELECT count(*) FROM marks"), 0.5)
    saw = f"20 s after the standby confirmed a commit: {brief(mirror)}"
    relay.delay = 0
    promise(shown, saw)
