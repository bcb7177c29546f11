"""A vault's snapshot is right although the mirror has put pages back for a waypoint."""

from files_tools import kill
from kits.vaults import create_with_amps, promise_answer, take_snapshot
from kits.waypoints import OFTEN, pass_waypoint, start_and_resume
from restore_tools import wait_until_kept
from small_labs import bring_up


def test_a_snapshot_after_a_start_at_a_waypoint_restores_whole(new_lab):
    lab, h, mirror = create_with_amps(new_lab)
    mirror.configure(OFTEN)
    h.primary.sql("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9000)")
    bring_up(lab)
    wait_until_kept(h)
    h.primary.sql("DELETE FROM t WHERE n % 3 = 0")
    pass_waypoint(h, mirror)
    h.primary.sql("DELETE FROM t WHERE n % 3 = 1")
    h.sync()
    kill(mirror)
    assert start_and_resume(mirror)
    take_snapshot(h)
    promise_answer(h, 3000, "SELECT count(*) FROM public.t")
