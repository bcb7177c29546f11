"""Whether readers were answered at all, and whether the balancer led them to the best mirror."""

import bisect
import itertools
import math
from collections.abc import Iterator

from history import ways
from history.events import History, Read, Start, Write
from history.excuses import KEEPS_ANSWERING, RECOVERY_SECONDS, Excuses
from history.truth import Truth
from history.verdict import Verdict, Violation

SILENCE_LIMIT = 3.0  # No commit can show within the promised lag on a mirror that is silent for longer.
CHECK_LIMIT = 2.0  # HAProxy takes up to 1.9 s to learn how a mirror is.
PORT_LIMIT = CHECK_LIMIT + 3  # And a client that reached a dead mirror meanwhile gives up after 3 s.
HUB_LIMIT = 10.0 + 1  # A hub waits for a mirror's login, or for a changed table, for up to 10 s.
BEHIND_LIMIT = 5.0  # "A few seconds": as for the strict port.
_STEADY_GAP = 1.0  # A mirror that pauses for longer is no witness against the balancer.

Span = tuple[float, float]


def _dead(port: str, since: float, until: float, fit: dict[str, list[Span]], limit: float) -> list[Violation]:
    overlaps = [(min(b, until) - max(a, since), name) for name in fit for a, b in fit[name]]
    seconds, mirror = max(overlaps, default=(0, ""))
    text = f"no answer for {until - since:.1f} s, though {mirror} was fit for {seconds:.1f} s"
    return [Violation("dead port", port, since, text)] if seconds > limit else []


class Service:
    def __init__(self, history: History, truth: Truth, excuses: Excuses, reads: list[Read]) -> None:
        """`reads` are in the order of their return."""
        self._start = start = history.only(Start)
        self._truth = truth
        self._excuses = excuses
        self._began = min((write.began for write in history.all(Write)), default=truth.end.at)
        self._ports = [*start.strict_ports, *start.ordinary_ports]
        self._ways = [ways.HUB, ways.ROUTE, ways.STRICT_ROUTE] if start.hub else []
        names = (*start.mirrors, *self._ports, *self._ways)
        self._reads = {name: [read for read in reads if read.mirror == name] for name in names}
        behind_balancer = [name for name in start.mirrors if name not in start.audit_mirrors]
        self._open = {name: self._steady(name, live=False) for name in behind_balancer}
        self._live = {name: self._steady(name, live=True) for name in behind_balancer}

    def verdicts(self) -> list[Verdict]:
        direct = sum(len(self._reads[name]) for name in self._start.mirrors)
        entrances = [*self._ports, *self._ways]
        sessions = [read for port in entrances for read in self._reads[port] if read.connected]
        return [
            Verdict("answers", direct, "reads", list(self._answers())),
            Verdict("ports answer", len(entrances), "ports", [*self._ports_answer(), *self._hub_answers()]),
            Verdict("freshest", len(sessions), "new sessions", list(self._freshest(sessions))),
        ]

    def longest_silence(self, name: str) -> float:
        return max((until - since for since, until, _ in self._silences(name, 0)), default=0)

    def _silences(self, name: str, longer_than: float) -> Iterator[tuple[float, float, bool]]:
        """Each span with no answer, and whether the next answer was from another history."""
        end = self._truth.end.at
        answers = [(read.returned, read.branch) for read in self._reads[name]]
        marks = [(self._began, 0), *answers, (end, answers[-1][1] if answers else 0)]
        for (since, before), (until, after) in itertools.pairwise(marks):
            if until - since > longer_than:
                yield since, until, before != after

    def _answers(self) -> Iterator[Violation]:
        for mirror in self._start.mirrors:
            for since, until, reseeded in self._silences(mirror, SILENCE_LIMIT):
                due = since + (RECOVERY_SECONDS if reseeded else SILENCE_LIMIT)
                if (due := self._excuses.closed_until(mirror, since, due)) < until:
                    text = f"no answer for {until - since:.1f} s, where {due - since:.1f} s are allowed"
                    yield Violation("no answer", mirror, since, text)

    def _steady(self, mirror: str, live: bool) -> list[Span]:
        """When it answered without a pause or a fault of its own and, if `live`, always said so."""
        own = [f for f in self._excuses.faults if f.node == mirror and f.kind not in KEEPS_ANSWERING]
        own.sort(key=lambda fault: fault.start)
        spans: list[Span] = []
        last = -math.inf
        for read in self._reads[mirror]:
            at = read.returned
            while own and own[0].end < last:
                del own[0]
            if live and read.state != "live":
                last = -math.inf
                continue
            unbroken = at - last <= _STEADY_GAP and not (own and own[0].start <= at)
            spans.append((spans.pop()[0] if unbroken else at, at))
            last = at
        return [(since, until) for since, until in spans if until - since >= CHECK_LIMIT]

    def _ports_answer(self) -> Iterator[Violation]:
        for port in self._ports:
            fit = self._live if port in self._start.strict_ports else self._open
            for since, until, _ in self._silences(port, PORT_LIMIT):
                yield from _dead(port, since, until, fit, PORT_LIMIT)

    def _hub_answers(self) -> Iterator[Violation]:
        own = [fault for fault in self._excuses.faults if fault.role == "hub" and fault.kind != "removal"]
        for way in self._ways:
            fit = self._open if way == ways.ROUTE else self._live
            for since, until, _ in self._silences(way, HUB_LIMIT):
                for fault in sorted((f for f in own if f.start < until), key=lambda fault: fault.start):
                    yield from _dead(way, since, fault.start, fit, HUB_LIMIT)
                    since = max(since, fault.end + RECOVERY_SECONDS - HUB_LIMIT)
                yield from _dead(way, since, until, fit, HUB_LIMIT)

    def _freshest(self, sessions: list[Read]) -> Iterator[Violation]:
        for session in sessions:
            known = session.connected - CHECK_LIMIT
            lacks = self._truth.missing_since(session)
            for mirror, spans in self._open.items():
                if not any(a <= known and session.connected <= b for a, b in spans):
                    continue
                reads = self._reads[mirror]
                witness = reads[bisect.bisect_right(reads, known, key=lambda read: read.returned) - 1]
                live = any(a <= known and session.connected <= b for a, b in self._live[mirror])
                behind = (session.connected if live else self._truth.newest_sent(witness)) - lacks
                if behind > BEHIND_LIMIT:
                    text = f"it is {behind:.1f} s behind {mirror}"
                    yield Violation("sent back", session.mirror, session.connected, text)
                    break
