"""A short form of scripts/soak-restarts."""

import pytest

from lab.soak_restarts import INITDB_ARGS, PRIMARY_SETTINGS, soak


def test_random_stops_kills_and_power_cuts_change_no_answer(start_lab):
    lab = start_lab(receivers=1, initdb_args=INITDB_ARGS, primary_settings=PRIMARY_SETTINGS)
    outcome = soak(lab, events_per_mirror=9, seconds_between_plant_events=8)
    assert not outcome.wrong and not outcome.alarms
    assert outcome.counts["answers"] > 0


@pytest.mark.long
def test_power_cuts_that_go_on_until_a_sector_is_lost_change_no_answer(start_lab):
    lab = start_lab(receivers=1, initdb_args=INITDB_ARGS, primary_settings=PRIMARY_SETTINGS)
    outcome = soak(lab, events_per_mirror=9, seconds_between_plant_events=8, more_cuts=20)
    assert not outcome.wrong and not outcome.alarms
    for name in ("answers", "lost sectors", "distinct stand-ins"):
        assert outcome.counts[name] > 0, name
