"""After a promotion the WAL lacks images that follow any other checkpoint, and a mirror still comes back."""

import pytest
from files_tools import PAGE, as_superuser, builds, file_of, flip, kill, overwrite, repairs
from kits.waypoints import assert_no_start_has_failed, suspend_when_idle
from plant_tools import assert_mirrored, wait_for_answer
from small_labs import bring_up

from lab import plant

NO_WAYPOINTS = {"mirror": {"postgres.waypoint_mb": 0}}
SUM = "SELECT sum(v) FROM t"


def switch_over(h, spare, before, after):
    """The mirrors get a restartpoint between the two calls. The second logs no image of the first's pages.

    Returns the new primary's checkpointer, which is held so that it moves no redo point.
    """
    spare.catch_up()
    checkpointer = spare.process_titled("checkpointer")
    suspend_when_idle(checkpointer)
    before()
    h.primary.stop()
    spare.promote()
    after()
    h.sync()
    for mirror in h.mirrors:
        as_superuser(h, mirror, "CHECKPOINT")
    return checkpointer


@pytest.mark.every_version
def test_a_torn_page_comes_from_a_sibling_unless_replay_can_do_without_it(create_lab):
    lab = create_lab(mirrors=2, config=NO_WAYPOINTS, primary_settings={"autovacuum": "off"})
    h, spare = lab.historian, plant.Spare(lab, 1)
    mirror = h.mirrors[0]
    for table in ("t", "cut", "gone"):
        h.primary.sql(f"CREATE TABLE {table} WITH (fillfactor = 20) AS SELECT generate_series(1, 200) v")
    h.primary.sql("CREATE INDEX ranges ON gone USING brin (v) WITH (pages_per_range = 1)")

    def change():
        for table in ("t", "cut", "gone"):
            h.primary.sql(f"UPDATE {table} SET v = v + 1")
        h.primary.sql("INSERT INTO gone SELECT generate_series(1, 200)")
        h.primary.sql("SELECT brin_summarize_new_values('ranges')")

    try:
        spare.follow()
        bring_up(lab)
        checkpointer = switch_over(h, spare, change, change)
        table, cut = file_of(h, mirror, "t"), file_of(h, mirror, "cut")
        whole = cut.read_bytes()
        suspend_when_idle(mirror.process_titled("checkpointer"))
        h.primary.sql("DROP TABLE gone; DELETE FROM cut")
        h.primary.vacuum("cut")
        checkpointer.resume()
        h.primary.sql("CHECKPOINT")
        h.primary.sql("UPDATE t SET v = v + 1")  # Now with images.
        h.sync()
        kill(mirror)
        cut.write_bytes(whole)
        for torn in (table, cut):
            flip(torn, PAGE - 8)
        mirror.start()
        wait_for_answer(mirror, SUM, h.primary.value(SUM))
        assert_mirrored(h)
    finally:
        spare.kill()
    assert repairs(mirror) == [1] and builds(mirror) == 1
    assert_no_start_has_failed(mirror)


@pytest.mark.three_versions
def test_a_page_that_fails_one_record_twice_comes_from_a_sibling(create_lab):
    """The disk has lost a write, and the page is too young for the page map to judge it."""
    lab = create_lab(mirrors=2, config=NO_WAYPOINTS, primary_settings={"autovacuum": "off"})
    h, spare = lab.historian, plant.Spare(lab, 1)
    mirror = h.mirrors[0]
    h.primary.sql("CREATE TABLE t AS SELECT 0 v")
    try:
        spare.follow()
        bring_up(lab)
        table = file_of(h, mirror, "t")
        old = table.read_bytes()
        checkpointer = switch_over(
            h,
            spare,
            lambda: h.primary.sql("INSERT INTO t SELECT generate_series(1, 9)"),
            lambda: h.primary.sql("DELETE FROM t WHERE v = 9"),
        )
        suspend_when_idle(mirror.process_titled("checkpointer"))
        checkpointer.resume()
        h.primary.sql("CHECKPOINT")
        h.primary.sql("DELETE FROM t WHERE v = 8")
        h.sync()
        as_superuser(h, h.mirrors[1], "CHECKPOINT")
        kill(mirror)
        overwrite(table, 0, old)
        mirror.start()
        wait_for_answer(mirror, SUM, 28)
    finally:
        spare.kill()
    assert "has twice failed the WAL record" in mirror.log()
    assert repairs(mirror) == [1] and builds(mirror) == 1
