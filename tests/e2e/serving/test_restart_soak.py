"""A short form of scripts/soak-restarts."""

from lab.soak_restarts import INITDB_ARGS, PRIMARY_SETTINGS, soak


def test_random_stops_kills_and_power_cuts_change_no_answer(start_lab):
    lab = start_lab(receivers=1, initdb_args=INITDB_ARGS, primary_settings=PRIMARY_SETTINGS)
    outcome = soak(lab, events_per_mirror=9, seconds_between_plant_events=8)
    assert not outcome.wrong and not outcome.alarms
    assert outcome.counts["answers"] > 0
