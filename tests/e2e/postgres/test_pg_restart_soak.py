"""A short form of scripts/soak-restarts."""

import pytest

from lab.soak_restarts import INITDB_ARGS, MIRROR_CONFIG, PRIMARY_SETTINGS, Plan, soak

LAB = {
    "receivers": 1,
    "initdb_args": INITDB_ARGS,
    "primary_settings": PRIMARY_SETTINGS,
    "config": MIRROR_CONFIG,
}


def test_random_stops_kills_and_power_cuts_change_no_answer(start_lab):
    outcome = soak(start_lab(**LAB), Plan(events=9, plant_seconds=8))
    assert not outcome.wrong and not outcome.alarms
    assert outcome.counts["answers"] > 0


@pytest.mark.long
def test_power_cuts_that_go_on_until_a_page_is_torn_and_a_waypoint_is_used_change_no_answer(start_lab):
    outcome = soak(start_lab(**LAB), Plan(events=9, plant_seconds=8, more_cuts=20))
    assert not outcome.wrong and not outcome.alarms
    for name in ("answers", "torn pages", "distinct stand-ins", "starts at a waypoint"):
        assert outcome.counts[name] > 0, name
