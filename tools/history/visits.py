"""What a hub promises beyond a prefix, which the judge requires of every read."""

import bisect
import itertools
import re
from collections.abc import Iterator

from history import copies, ways
from history.events import Change, Clocks, FailedVisit, History, ShutOut, Visit
from history.excuses import RECOVERY_SECONDS, Excuses
from history.truth import CLOCK_LIMIT, LIVE_LIMIT, STRICT_LIMIT, Truth, covers
from history.verdict import Verdict, Violation

# As for a mirror, or no mirror of a historian is live or can be reached, or history may lack rows.
_HARMLESS_ERROR = re.compile(r"$|08|40|53300|57P|55000|HV00N")
_UNKNOWN_TABLE = ("HV021", "42P01", "3F000")
_NEAR_CLOCKS = 10  # Seconds.


class Visits:
    def __init__(self, history: History, truth: Truth, excuses: Excuses) -> None:
        self._history = history
        self._truth = truth
        self._excuses = excuses
        self._visits = sorted(history.all(Visit), key=lambda visit: visit.sent)
        self._failures = history.all(FailedVisit)
        self._clocks = history.all(Clocks)

    def verdicts(self) -> list[Verdict]:
        hub, routes, past = self._by(*ways.ON_THE_HUB), self._by(*ways.ROUTES), self._by(ways.PAST)
        spans, removed = self._history.all(ShutOut), self._of_removed_rows()
        old = (ways.HISTORY, ways.HISTORY_ROUTE)
        return [
            Verdict("hub", len(hub), "reads", [*self._sessions(hub), *self._errors(*ways.ON_THE_HUB)]),
            Verdict("routes", len(routes), "reads", [*self._sessions(routes), *self._errors(*ways.ROUTES)]),
            Verdict("shut out", len(spans), "removals", list(self._shut_out(spans))),
            Verdict("past", len(past), "moments", [*self._exact(past), *self._errors(ways.PAST)]),
            Verdict("history", removed, "reads of rows that the plant had removed", list(self._lost(*old))),
        ]

    def _by(self, *names: str) -> list[Visit]:
        return [visit for visit in self._visits if visit.mirror in names]

    def _sessions(self, visits: list[Visit]) -> Iterator[Violation]:
        last: dict[tuple[str, float], Visit] = {}
        for visit in filter(self._truth.is_of_the_plant, visits):
            before = last.get((visit.mirror, visit.session), visit)
            last[visit.mirror, visit.session] = visit
            if not covers(visit.position, before.position) or not self._truth.leads_to(
                before.branch, before.position, visit.branch
            ):
                text = (
                    f"{visit.position} of history {visit.branch} after {before.position} of {before.branch}"
                )
                yield Violation("back", visit.mirror, visit.sent, text)
            age = visit.sent - self._truth.missing_since(visit)
            live = visit.state == "live" or visit.mirror in ways.ON_THE_HUB and visit.mirror != ways.STALE
            if live and age > LIVE_LIMIT or visit.mirror == ways.STRICT_ROUTE and age > STRICT_LIMIT:
                yield Violation("too old", visit.mirror, visit.sent, f"it lacks a commit {age:.2f} s old")

    def _errors(self, *names: str) -> Iterator[Violation]:
        """A hub may not know a table at first, after it has lost its disk, or while the table changes."""
        first = min((visit.returned for visit in self._by(ways.FLEET)), default=self._truth.end.at)
        for failure in (failure for failure in self._failures if failure.way in names):
            text = f"{failure.query}: {failure.sqlstate} {failure.error}"
            felt = self._excuses.felt(failure.sent, failure.sent)
            unknown = (
                failure.sent < first
                or 0 < failure.moment < first
                or copies.SHIFTING in failure.query
                or any(fault.role == "hub" and fault.kind == "empty_disk" for fault in felt)
            )
            removed = any(fault.kind == "removal" and failure.sent < fault.end for fault in felt)
            if removed and (failure.way, failure.sqlstate) == (ways.LEAVER, "42501"):
                continue
            if self._is_in_unseen_restart(failure):
                continue
            if failure.last_try and failure.way != ways.HISTORY:
                if not self._is_lost(failure.moment):
                    yield Violation("never answers", failure.way, failure.moment or failure.sent, text)
            elif not _HARMLESS_ERROR.match(failure.sqlstate):
                if not (failure.sqlstate in _UNKNOWN_TABLE and unknown):
                    yield Violation("error", failure.way, failure.sent, text)

    def _is_in_unseen_restart(self, failure: FailedVisit) -> bool:
        """No node can tell such a restart from a restore of the plant. It takes two faults."""
        if ways.UNSEEN_RESTART not in failure.error:
            return False
        roles = {fault.role for fault in self._excuses.felt(failure.moment, failure.moment + 1)} - {"hub"}
        return roles > {"primary"}

    def _is_lost(self, moment: float) -> bool:
        """A vault has no moments between a gap or a fork and the next base copy."""
        stranded = (fault for fault in self._excuses.faults if fault.kind == "stranded")
        return any(fault.start - RECOVERY_SECONDS < moment < fault.end for fault in stranded)

    def _shut_out(self, spans: list[ShutOut]) -> Iterator[Violation]:
        for span, visit in itertools.product(spans, self._by(ways.LEAVER, ways.LEAVERS_ROUTE)):
            if span.start < visit.sent and visit.returned < span.end:
                text = f"it was answered {visit.sent - span.start:.2f} s after the reload"
                yield Violation("let in", visit.mirror, visit.sent, text)

    def _exact(self, visits: list[Visit]) -> Iterator[Violation]:
        forks = [fault for fault in self._excuses.faults if fault.kind == "fork"]
        for visit in visits:
            near = (each.apart for each in self._clocks if abs(each.at - visit.moment) < _NEAR_CLOCKS)
            slack = min(near, default=CLOCK_LIMIT)
            lacks, extra = self._truth.missing_since(visit), self._truth.newest_sent(visit)
            # While the plant is being restored, its disk has either history.
            restoring = any(fault.start < visit.moment < fault.end for fault in forks)
            if lacks < visit.moment - slack and not restoring:
                text = f"it lacks a commit from {visit.moment - lacks:.4f} s before that moment"
                yield Violation("too early", visit.mirror, visit.moment, text)
            if extra > visit.moment + slack:
                text = f"it has a commit from {extra - visit.moment:.4f} s after that moment"
                yield Violation("too late", visit.mirror, visit.moment, text)
            if visit.state != "past" or abs(visit.clock - visit.moment) > 2e-6:
                text = f"its state is {visit.state!r}, and now() is {visit.clock - visit.moment:.6f} s later"
                yield Violation("not past", visit.mirror, visit.moment, text)

    def _of_removed_rows(self) -> int:
        removals = [change for change in self._history.all(Change) if change.removed_until]
        began = min((visit.sent for visit in self._visits), default=0)
        count = 0
        for visit in self._by(ways.HISTORY, ways.HISTORY_ROUTE):
            done = bisect.bisect_left(removals, self._truth.newest_sent(visit), key=lambda change: change.end)
            count += done > 0 and removals[done - 1].removed_until > max(visit.rows_from, began)
        return count

    def _lost(self, *names: str) -> Iterator[Violation]:
        """Only a gap can hide a day for good."""
        if not any((fault.kind, fault.detail) == ("stranded", "gap") for fault in self._excuses.faults):
            for failure in (each for each in self._failures if each.last_try and each.way in names):
                yield Violation("never answers", failure.way, failure.sent, failure.error)
