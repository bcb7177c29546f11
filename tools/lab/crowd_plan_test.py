import bisect
import itertools

import pytest

from lab.crowd_plan import WARM_UP_S, Crowd, Stretch
from lab.waiting import LabError

COMMIT = 24_000


def recorded(crowd, group):
    """As much as the group asks for. Commits are three times as large after the event."""
    before = int(max(map(crowd.bytes_before, group)) / COMMIT) + 2
    after = int(max(map(crowd.bytes_after, group)) / COMMIT) + 3
    ends = list(itertools.accumulate([COMMIT] * before + [3 * COMMIT] * after))
    return Stretch(ends[:before], ends[before:])


def rate(schedule, since, until):
    times = [time for _, time in schedule]
    first, last = (schedule[bisect.bisect(times, time) - 1][0] for time in (since, until))
    return (last - first) / (until - since)


def test_a_crowd_plays_zipf_rates_with_its_floods_and_checkpoints_on_top():
    crowd = Crowd(historians=12, wal_mb_s=30, seconds=20, checkpoint_s=36, flood=3, flood_factor=2)
    plants = crowd.plants()
    assert sum(plant.bytes_per_s for plant in plants) == pytest.approx(30e6)
    assert plants[0].bytes_per_s == pytest.approx(12 * plants[11].bytes_per_s)
    flooded = [plant for plant in plants if plant.flood_bytes_per_s]
    assert [plant.name for plant in flooded] == ["h4", "h8", "h12"]
    assert sum(plant.flood_bytes_per_s - plant.bytes_per_s for plant in flooded) == pytest.approx(30e6)
    assert [len(group) for group in crowd.groups()] == [4, 5, 3]
    assert {plant.event_s < crowd.end_s for plant in plants if plant not in flooded} == {True, False}

    for group in crowd.groups():
        stretch = recorded(crowd, group)
        for plant in group:
            schedule = crowd.schedule(plant, stretch)
            ends, times = map(list, zip(*schedule))
            assert ends == sorted(set(ends)) and times == sorted(times)
            assert times[0] < 0 <= times[1] and times[-1] < crowd.end_s
            assert rate(schedule, 0, WARM_UP_S) == pytest.approx(plant.bytes_per_s, rel=0.03)
            if plant.event_s < crowd.end_s:
                raised = plant.flood_bytes_per_s or 3 * plant.bytes_per_s
                assert rate(schedule, plant.event_s, crowd.end_s) == pytest.approx(raised, rel=0.03)

    stretch = recorded(crowd, flooded)
    with pytest.raises(LabError, match="begins too late for h4"):
        crowd.schedule(flooded[0], Stretch(stretch.before[-9:], stretch.after))
    with pytest.raises(LabError, match="ends too soon for h4"):
        crowd.schedule(flooded[0], Stretch(stretch.before, stretch.after[:9]))
