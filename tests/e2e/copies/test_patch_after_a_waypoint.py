"""A patch fits files in which the mirror has put pages back for a waypoint, and leaves no waypoint behind."""

from files_tools import DAMAGE, kill, settle
from kits.waypoints import OFTEN, RESUMED, pass_waypoint, start_and_resume
from small_labs import FOR_COPIES, bring_up

from lab import compare, copies, wait_for


def test_a_mirror_that_has_resumed_at_a_waypoint_is_patched(new_lab):
    config = {"sender": {"copy.patch_from_mb": 0}, "mirror": OFTEN}
    lab = new_lab(FOR_COPIES, config=config, primary_settings={"autovacuum": "off"})
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t AS SELECT generate_series(1, 100000) n")
    bring_up(lab)
    copies.wait_until_sent(h)
    settle(h)
    h.primary.sql("DELETE FROM t WHERE n % 3 = 0")
    pass_waypoint(h, mirror)
    h.primary.sql("DELETE FROM t WHERE n % 3 = 1")
    h.sync()
    kill(mirror)
    assert start_and_resume(mirror)

    copies.stop_shipping(h)
    h.primary.sql("DELETE FROM t WHERE n < 1000")
    copies.open_gap(h)
    mirror.run("reseed")
    wait_for(lambda: mirror.status().get("state") == "live", "it to be live again", 120)
    assert compare.differences(h) == []
    assert "patches the" in mirror.log() and mirror.log().count(RESUMED) == 1 and DAMAGE not in mirror.log()
