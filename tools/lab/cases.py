"""The lag benchmark's named cases, and their targets."""

import operator
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

from lab.node import Json


@dataclass(frozen=True)
class Target:
    name: str
    figure: Callable[[Json], Any]
    limit: float
    holds: Callable[[float, float], bool] = operator.le


class Case(NamedTuple):
    meaning: str
    options: str
    targets: list[Target]


def _lag(percentile: str, limit_ms: float) -> Target:
    return Target(
        f"{percentile} lag, ms", lambda result: result["lag_ms"]["worst mirror"][percentile], limit_ms
    )


def _most(what: str, *roles: str) -> Callable[[Json], Any]:
    """Of pgdiode's own processes in those roles."""
    return lambda result: max(
        used[what]
        for name, used in result["processes"].items()
        if any(f"-{role}" in name for role in roles) and not name.endswith("postgres")
    )


def _cores(role: str, limit: float) -> Target:
    return Target(f"cores of a {role}", _most("cores", role), limit)


def _share(name: str, field: str) -> Target:
    return Target(name, lambda result: 100 * result["copy"][field], 80, operator.ge)


def _noise(link_mbit: int, limit_ms: float) -> Case:
    return Case(
        f"50 MB/s of incompressible WAL on {link_mbit} Mbit/s",
        # Autovacuum would log each new page again, at three times the rate that the case names.
        f"--phases 1:50:100 --primary-setting autovacuum=off --link-mbit {link_mbit}",
        [_lag("p99", limit_ms)],
    )


_PEAK_LAG = [_lag("p50", 50), _lag("p99", 500), _lag("p99.9", 1000)]
_MEMORY = Target("MB of any node", _most("peak_mb", "sender", "receiver", "mirror"), 512)

CASES = {
    "peak": Case(
        "50 MB/s of WAL from 20,000 tags",
        "",
        [*_PEAK_LAG, _cores("sender", 0.6), _cores("receiver", 0.4), _MEMORY],
    ),
    "faults": Case(
        "peak, with one receiver killed and another frozen",
        "--fault kill:h1-receiver-1@10 --fault freeze:h1-receiver-2@20",
        _PEAK_LAG,
    ),
    "spare": Case(
        "peak, while two senders are killed and frozen in turn",
        "--senders 2 --seconds 80 --fault kill:h1-sender@10+5 --fault freeze:h1-sender-2@30+5 "
        "--fault freeze:h1-sender@50+5 --fault kill:h1-sender-2@70",
        [_lag("worst", 3000)],
    ),
    "fibres": Case("peak on two fibres", "--fibres 2", [_lag("p99", 80)]),
    "one-fibre": Case("the same with one cut", "--fibres 2 --fault cut:h1-proxy-2@0", [_lag("p99", 500)]),
    "thin-300": Case("peak on 300 Mbit/s", "--link-mbit 300", [_lag("p99", 3000)]),
    "thin-200": Case("peak on 200 Mbit/s", "--link-mbit 200", [_lag("p99", 3000)]),
    "tags": Case("peak with 50,000 tags", "--tags 50000", [_lag("p99", 1500)]),
    "noise-1200": _noise(1200, 500),
    "noise-800": _noise(800, 750),
    "noise-650": _noise(650, 3000),
    "pairs": Case(
        "peak, with each burst followed by another 100 to 300 ms later",
        "--bursts 60 --diode-args='--paired-burst-percent=100 "
        "--paired-burst-min-gap-ms=100 --paired-burst-gap-ms=300'",
        [_lag("p99", 1200)],
    ),
    "storm": Case(
        "5 MB/s, and for 5 s in every 20 ten times that, half of it waveforms",
        "--phases 15:5,5:50:50",
        [_lag("p99", 600)],
    ),
    "quiet": Case(
        "2,000 readings a second from 2,000 tags on 10 Mbit/s",
        "--wal-mb-s 0.25 --tags 2000 --batch-rows 100 --link-mbit 10",
        [_lag("p99", 500), _cores("sender", 0.03), _cores("receiver", 0.03)],
    ),
    "dark": Case(
        "peak, with the fibre cut for 20 s",
        "--bursts 30 --seconds 150 --fault cut:h1-proxy@60+20",
        [Target("seconds to heal", lambda result: result["healed_s"], 20), _lag("worst", 40_000)],
    ),
    "copy": Case(
        "peak, while a base copy of 20 GB crosses",
        "--preload-gb 20 --no-amcheck --copy-at 60 --set sender.copy.max_mb_per_s=1024",
        [
            _share("% of the spare link", "share"),
            _share("% with its repair", "share_with_repair"),
            Target("p99 meanwhile, ms", lambda result: result["copy"]["lag_ms"]["p99"], 500),
        ],
    ),
}


def verdicts(name: str, result: Json) -> list[Json]:
    figures = [(target, target.figure(result)) for target in CASES[name].targets]
    return [
        {
            "name": target.name,
            "target": target.limit,
            "figure": figure,
            "met": target.holds(figure, target.limit),
        }
        for target, figure in figures
    ]
