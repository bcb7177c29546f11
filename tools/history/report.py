"""The judge's verdicts and the run's figures, as text."""

import datetime
import itertools
from collections import Counter
from collections.abc import Iterable, Iterator

from history.events import Change, FailedRead, FailedVisit, KeyChange, Visit
from history.judge import Judge
from history.spread import percentile
from history.verdict import Verdict, Violation

_EPISODES_SHOWN = 12


def _clock(at: float) -> str:
    return f"{datetime.datetime.fromtimestamp(at):%T.%f}"[:-3]


def _counted(names: Iterable[str]) -> str:
    counts = Counter(names)
    return f"{counts.total()} ({', '.join(f'{count} {name}' for name, count in sorted(counts.items()))})"


def _spread(values: list[float]) -> str:
    if not values:
        return "none"
    p50, p99 = percentile(values, 0.5), percentile(values, 0.99)
    return f"p50 {p50:.3f} s, p99 {p99:.3f} s, worst {max(values):.3f} s over {len(values)}"


def _episodes(violations: list[Violation]) -> list[list[Violation]]:
    """One cause spoils many reads in a row, so those of one kind on one node are told together."""
    episodes: list[list[Violation]] = []
    for _, alike in itertools.groupby(sorted(violations), key=lambda violation: violation[:2]):
        last = float("-inf")
        for violation in alike:
            if violation.at - last > 3:
                episodes.append([])
            episodes[-1].append(violation)
            last = violation.at
    return sorted(episodes, key=lambda episode: episode[0].at)


def _verdict(judge: Judge, verdict: Verdict) -> Iterator[str]:
    word = "BROKEN" if verdict.violations else "kept" if verdict.evidence else "untested"
    yield f"{verdict.promise:17} {word:9} {verdict.evidence} {verdict.unit}"
    episodes = _episodes(verdict.violations)
    for episode in episodes[:_EPISODES_SHOWN]:
        first, last = episode[0], episode[-1]
        times = f"{len(episode)} in {last.at - first.at:.2f} s"
        yield f"  {_clock(first.at)} {first.node}: {first.kind} ({times}): {last.text}"
        for fault in judge.excuses.faults:
            if fault.start <= first.at <= fault.end + 3 and fault.kind != "stranded":
                span = f"{_clock(fault.start)} to {_clock(fault.end)}"
                yield f"      near {fault.kind} of {fault.node}, {span} {fault.detail}".rstrip()
    if len(episodes) > _EPISODES_SHOWN:
        yield f"  and {len(episodes) - _EPISODES_SHOWN} more episodes"


def render(judge: Judge, verdicts: list[Verdict]) -> str:
    faults = [fault for fault in judge.excuses.faults if fault.kind not in ("snapshot", "stranded")]
    commits = [write.returned - write.began for write in judge.writes if write.outcome == "committed"]
    lines = [
        f"faults        {_counted(fault.kind for fault in faults)}",
        f"  by role     {_counted(fault.role for fault in faults)}",
        f"key changes   {_counted(change.state for change in judge.history.all(KeyChange))}",
        f"transactions  {_counted(write.outcome for write in judge.writes)}",
        f"  time taken  {_spread(commits)}",
        f"reads         {_counted(read.state or 'no state' for read in judge.reads)}",
        f"  failures    {_counted(f.sqlstate or 'no connection' for f in judge.history.all(FailedRead))}",
    ]
    if judge.start.hub:
        failures = judge.history.all(FailedVisit)
        lines += [
            f"changes       {_counted(change.kind for change in judge.history.all(Change))}",
            f"through a hub {_counted(visit.mirror for visit in judge.history.all(Visit))}",
            f"  failures    {_counted(f.sqlstate or 'no session' for f in failures)}",
        ]
    for mirror, lags in judge.all_lags.items():
        lines.append(f"lag of {mirror}")
        lines.append(f"  when due    {_spread(judge.due_lags.get(mirror, []))}")
        lines.append(f"  throughout  {_spread(lags)}")
        lines.append(f"  no answer   for {judge.service.longest_silence(mirror):.1f} s at most")
    if judge.trends:
        lines.append("in each third of the run")
        lines += [f"  {trend.node} {trend}" for trend in judge.trends]
    return "\n".join([*lines, "", *(line for verdict in verdicts for line in _verdict(judge, verdict))])


def pronounce(judge: Judge) -> int:
    """Prints the report, and returns the exit status."""
    verdicts = judge.verdicts()
    print(render(judge, verdicts))
    return int(any(verdict.violations for verdict in verdicts))
