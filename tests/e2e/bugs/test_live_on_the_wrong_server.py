"""Two of the plant's servers take writes, and mirrors are live on the one that is not the plant."""

import time

import pytest
from kits.failovers import Proxy, start_with_listed_standby
from psycopg.conninfo import make_conninfo
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, follows, serving, within
from story import PROMISED
from verdict import open_bug, promise

from lab import copies
from lab.plant import PATIENCE

MARK = "INSERT INTO marks VALUES (7, 1)"


def live_with(mirror, marks):
    query = "SELECT current_setting('pgdiode.state'), count(*) FROM marks WHERE writer = 7"
    return mirror.sql(query) == [("live", marks)]


def wait_for_doubt(mirror):
    mirror.wait_until(lambda status: "the plant may be" in str(status), "name both servers", PATIENCE)


@open_bug("the sender vouches for the old primary until its next look at the others", race=True)
@pytest.mark.parametrize("delay", ["one_address", "silent_host"])
def test_a_mirror_is_not_live_without_an_older_commit_of_the_new_primary(new_lab, cleanup, delay):
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "128MB"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    new = add_standby(lab)
    if delay == "one_address":
        port = cleanup.enter_context(Proxy(h)).address.split(":")[1]
        h.sender.configure({"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=port)})
    else:
        cleanup.enter_context(add_standby(lab, 2).frozen())
    bring_up(lab)
    copies.wait_until_sent(h)
    new.promote()
    new.sql(MARK)
    time.sleep(PROMISED)
    promise(not within(1, lambda: live_with(mirror, 0)), brief(mirror))


@open_bug("the sender forgets a second primary 15 s after it has gone")
def test_a_mirror_does_not_go_back_to_the_old_primary_while_the_new_one_is_down(new_lab):
    h, old, new = start_with_listed_standby(new_lab)
    (mirror,) = h.mirrors
    new.promote()
    new.sql(MARK)
    old.sql("INSERT INTO marks VALUES (8, 1)")  # From a client that has not moved.
    wait_for_doubt(mirror)
    new.stop()
    promise(not within(PATIENCE, lambda: serving(mirror) and live_with(mirror, 0)), brief(mirror))


@open_bug("a drill of the synchronous standby has every sign of a failover")
def test_a_drill_of_the_synchronous_standby_is_not_followed(new_lab):
    h, _, drill = start_with_listed_standby(new_lab)
    (mirror,) = h.mirrors
    drill.become_synchronous()
    assert follows(h, PATIENCE)
    drill.promote()
    drill.sql(MARK)
    promise(not within(PATIENCE, lambda: live_with(mirror, 1)), brief(mirror))


@open_bug("the only listed server that takes writes counts as the plant")
def test_a_drill_is_not_followed_while_the_plant_is_down(new_lab):
    h, primary, drill = start_with_listed_standby(new_lab)
    (mirror,) = h.mirrors
    h.sender.stop()  # So the standby has all that was shipped.
    drill.catch_up()
    drill.promote()
    drill.sql(MARK)
    primary.sql("INSERT INTO marks VALUES (8, 1)")
    primary.stop()
    h.sender.start()
    promise(not within(PATIENCE, lambda: live_with(mirror, 1)), brief(mirror))
