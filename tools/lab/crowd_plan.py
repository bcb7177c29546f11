"""The crowd benchmark's plan: each historian's rate, the WAL to record, and when each commit is made."""

import math
import random
from dataclasses import dataclass

from lab.waiting import LabError

WARM_UP_S = 4  # Of load whose commits are not timed.
_GROUP_SPREAD = 5  # Historians share a recording if their rates differ by no more than this factor.

Schedule = list[tuple[int, float]]  # Each commit's end, and its seconds after the start.


@dataclass(frozen=True)
class Plant:
    """It commits at a steady pace until its event, which is a checkpoint or the beginning of a flood."""

    name: str
    bytes_per_s: float
    event_s: float  # After the start. It may lie beyond the run's end.
    flood_bytes_per_s: float = 0  # The whole rate in its flood, if it has one.


@dataclass(frozen=True)
class Stretch:
    """A part of the recording: where the commits before an event end, and those after it."""

    before: list[int]
    after: list[int]


@dataclass(frozen=True)
class Crowd:
    historians: int
    wal_mb_s: float  # Of them all, without checkpoints and floods.
    seconds: float  # That are timed.
    skew: float = 1
    checkpoint_s: float = 60  # 0 for no checkpoints.
    flood: int = 0  # How many historians have one.
    flood_factor: float = 1.8  # By which the floods raise the whole rate.
    seed: int = 1

    @property
    def end_s(self) -> float:
        return WARM_UP_S + self.seconds

    def plants(self) -> list[Plant]:
        """The busiest first. Floods are spread evenly over the ranks, and checkpoints over their period."""
        count, total = self.historians, self.wal_mb_s * 1e6
        weights = [rank**-self.skew for rank in range(1, count + 1)]
        flooded = {(i + 1) * count // self.flood - 1 for i in range(self.flood)}
        turns = random.Random(self.seed).sample(range(count), count)
        plants = []
        for i, weight in enumerate(weights):
            name, rate = f"h{i + 1}", total * weight / sum(weights)
            if i in flooded:
                extra = total * (self.flood_factor - 1) / self.flood
                plants.append(Plant(name, rate, WARM_UP_S + self.seconds / 5, rate + extra))
            elif self.checkpoint_s:
                plants.append(Plant(name, rate, WARM_UP_S + self.checkpoint_s * turns[i] / count))
            else:
                plants.append(Plant(name, rate, math.inf))
        return plants

    def groups(self) -> list[list[Plant]]:
        """The plants that share each stretch. A quiet plant needs a small table, for a small checkpoint."""
        plants = self.plants()
        groups: list[list[Plant]] = []
        for plant in (plant for plant in plants if not plant.flood_bytes_per_s):
            if not groups or plant.bytes_per_s * _GROUP_SPREAD < groups[-1][0].bytes_per_s:
                groups.append([])
            groups[-1].append(plant)
        return groups + ([[plant for plant in plants if plant.flood_bytes_per_s]] if self.flood else [])

    def bytes_before(self, plant: Plant) -> float:
        """The WAL that it writes before its event."""
        return plant.bytes_per_s * min(plant.event_s, self.end_s)

    def bytes_after(self, plant: Plant) -> float:
        """The WAL that it writes after its event, without a checkpoint's page images."""
        return (plant.flood_bytes_per_s or plant.bytes_per_s) * max(0, self.end_s - plant.event_s)

    def schedule(self, plant: Plant, stretch: Stretch) -> Schedule:
        """The first commit precedes the start. Commits keep their pace, so page images come on top."""
        commit_bytes = (stretch.before[-1] - stretch.before[0]) / (len(stretch.before) - 1)
        interval = commit_bytes / plant.bytes_per_s
        calm = int(self.bytes_before(plant) / commit_bytes)
        if calm >= len(stretch.before):
            raise LabError(f"the recording begins too late for {plant.name}")
        first, *ends = stretch.before[-calm - 1 :]
        if self.bytes_after(plant):
            ends += stretch.after
        jitter = random.Random(f"{self.seed} {plant.name}")
        times = [(i + jitter.random()) * interval for i in range(len(ends))]
        if plant.flood_bytes_per_s:
            calm_end = stretch.before[-1]
            times[calm:] = [plant.event_s + (end - calm_end) / plant.flood_bytes_per_s for end in ends[calm:]]
        if self.bytes_after(plant) and times[-1] < self.end_s:
            raise LabError(f"the recording ends too soon for {plant.name}")
        return [(first, -1.0), *((end, time) for end, time in zip(ends, times) if time < self.end_s)]
