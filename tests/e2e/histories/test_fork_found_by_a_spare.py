"""A spare's word of a fork counts, though it missed the last commits."""

from kits.exports import switch
from kits.failovers import start_for_a_failover
from steps import brief, lsn_number, state, within
from story import commit, wait_for_row
from verdict import promise

from lab.plant import PATIENCE


def test_a_fork_is_no_gap_though_the_spare_that_found_it_was_away(new_lab):
    h, standby = start_for_a_failover(new_lab, senders=2)
    mirror = h.mirrors[0]
    working, spare = h.wait_for_spare()
    standby.catch_up()
    standby.stop()
    wait_for_row(mirror, commit(h))
    end = lsn_number(h.primary.lsn())
    spare.wait_until(lambda s: lsn_number(s["plant"]["shipped_lsn"]) >= end, "spool the row", PATIENCE)
    spare.stop()
    wait_for_row(mirror, commit(h))
    h.primary.kill()
    working.kill()
    mirror.wait_for_state("stale")
    standby.promote()
    commit(h)
    switch(standby, 3)
    standby.sql("CHECKPOINT")
    spare.start()
    promise(within(60, lambda: state(mirror) == "halted/fork"), brief(mirror))
