"""A reseed that was ordered at a gap ends when that heals, even if the primary is down then."""

import pytest
from kits.procedures import SMALL, carry, outlast_the_spool
from steps import brief, within
from story import commit, send_a_copy, wait_for_cause, wait_for_row, wait_until_held
from verdict import promise

REPLACED = "the new database replaces the old one"


@pytest.mark.long
@pytest.mark.parametrize("primary", ["down", "up"])
def test_a_reseed_whose_gap_has_healed_in_the_plants_absence_passes_no_later_gap(start_lab, primary):
    config = {"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 256}}
    h = start_lab(commit, config=config, primary_settings={"wal_keep_size": "1GB"}, **SMALL).historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    h.proxy.cut()
    missing = outlast_the_spool(h)
    mirror.run("reseed")
    row = commit(h)
    end = h.primary.lsn()
    query = "SELECT %s::pg_lsn >= %s::pg_lsn"
    receiver.wait_until(lambda s: h.primary.value(query, s["spool"]["wal"][-1][1], end), "hold that row")
    if primary == "down":
        h.primary.stop()
        wait_for_cause(receiver, "stale", "plant_down")
    assert carry(h, missing).returncode == 0
    wait_for_row(mirror, row)
    if primary == "down":
        wait_for_cause(mirror, "stale", "plant_down")
    else:
        wait_until_held(h, receiver)
        mirror.wait_for_state("live")
    h.proxy.cut()
    wait_for_cause(mirror, "stale", "silence")
    if primary == "down":
        h.primary.start()
        assert within(120, lambda: commit(h))

    outlast_the_spool(h)
    h.primary.sql("TRUNCATE notes")  # So that the copy is small.
    before = mirror.log().count(REPLACED)
    send_a_copy(h)
    passed = within(20, lambda: mirror.log().count(REPLACED) > before)
    promise(not passed, f"after the second gap: {brief(mirror)}")
