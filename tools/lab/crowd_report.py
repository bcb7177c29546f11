"""The crowd benchmark's figures."""

import bisect
import statistics
from dataclasses import dataclass

from lab import report
from lab.crowd_plan import WARM_UP_S, Crowd, Schedule
from lab.waiting import LabError

# Its end, the seconds from the start until it was cut and until it was checked, and its packed size.
Frame = tuple[int, float, float, int]


@dataclass(frozen=True)
class _Figures:
    """Of one historian's commits after the warm-up."""

    name: str
    lag_ms: dict[str, float]
    slowest_cut_s: float
    final_lag_s: float  # Of its last commit, if that was in the last second.
    wal_bytes: int
    packed_bytes: int


def _figures(name: str, schedule: Schedule, frames: list[Frame], end_s: float) -> _Figures | None:
    """None if it made no commit after the warm-up."""
    ends = [frame[0] for frame in frames]
    carriers = [(time, frames[bisect.bisect_left(ends, end)]) for end, time in schedule]
    if carriers[0][1][2] > WARM_UP_S:
        raise LabError(f"{name} was still starting at the end of the warm-up, so no lag can be given")
    timed = [(time, frame) for time, frame in carriers if time >= WARM_UP_S]
    if not timed:
        return None
    warm = schedule[-len(timed) - 1][0]
    return _Figures(
        name,
        lag_ms=report.percentiles_ms([checked - time for time, (_, _, checked, _) in timed]),
        slowest_cut_s=max(cut - time for time, (_, cut, _, _) in timed),
        final_lag_s=timed[-1][1][2] - timed[-1][0] if timed[-1][0] > end_s - 1 else 0,
        wal_bytes=schedule[-1][0] - warm,
        packed_bytes=sum(size for end, _, _, size in frames if end > warm),
    )


def _lag_line(label: str, historians: list[_Figures]) -> str:
    worst = max(historians, key=lambda historian: historian.lag_ms["p99"])
    p50, p99 = (statistics.median(h.lag_ms[name] for h in historians) for name in ("p50", "p99"))
    return (
        f"lag in ms, {len(historians)} {label}: the median historian's p50 {p50:.0f} and p99 {p99:.0f}, "
        f"slowest cut {1000 * max(h.slowest_cut_s for h in historians):.0f}, "
        f"at the end {1000 * max(h.final_lag_s for h in historians):.0f}, "
        f"{sum(h.lag_ms['p99'] > 500 for h in historians)} with a p99 over 500, "
        f"worst p99 {worst.lag_ms['p99']:.0f} ({worst.name})"
    )


def lines(crowd: Crowd, schedules: dict[str, Schedule], frames: dict[str, list[Frame]]) -> list[str]:
    """The figure that matters comes last."""
    timed = [
        figures
        for name in schedules
        if (figures := _figures(name, schedules[name], frames[name], crowd.end_s))
    ]
    if not timed:
        raise LabError("no commit was made after the warm-up. Raise --wal-mb-s or --seconds")
    wal, packed = sum(h.wal_bytes for h in timed), sum(h.packed_bytes for h in timed)
    flooded = {plant.name for plant in crowd.plants() if plant.flood_bytes_per_s}
    kinds = {
        "with a flood": [h for h in timed if h.name in flooded],
        "with no flood": [h for h in timed if h.name not in flooded],
    }
    return [
        f"carried {wal / 1e6 / crowd.seconds:.1f} MB/s, every byte right, packed {wal / packed:.1f} times",
        *(_lag_line(label, historians) for label, historians in kinds.items() if historians),
    ]
